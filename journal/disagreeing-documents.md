# Where two documents disagreed

An independent reader (a model) listed fourteen places where two documents of release 0.3 disagreed. Each was checked against the code.

| Subject | What is true | Outcome |
|---|---|---|
| One lost disk heals by itself | It does. A second fault meanwhile can need an operator | `repair.md` says so. The wait is the open bug replication-2790 |
| `stop-waiting` never loses calls | It loses calls only together with a disk that has gone back unnoticed | The fault model of disks says so |
| One connection, whatever fails | L4 has exceptions | The README links to them, and x-manual-limits has the edge that is cut off. Those of hooks are the known issues hooks-14 and checks-5 |
| Exactly one follow-up runs | Limits make it wait, and only `--break-handlers` removes it, with a dead letter | That is in x-manual-limits. The wait is the open bug logic-204 |
| Answers are kept for ten minutes | A row keeps a session's last 1,024, and the protocol allows no more under way | That is in x-manual-limits |
| Every gap of a backup is reported | Holes of up to 10 s were not | The bug record-5 is fixed |
| No call fails in a restart | Calls can fail on nodes that are short of CPU | That is the bug calls-2900 |
| A change shows within 100 ms | The measured figures are higher | The sentence links to them. The shortfall is the known issue x-scale |
| Something is sent every 450 ms | That holds from the `Welcome` on | A slip in `protocol.md` |
| Running a load again finishes it | Not after a migration of its table | That is the open bug manual-39 |
| `ctx.claim("sub")` | It must be declared | A slip in the guide |
| `--guests-a-minute` | Each gateway counts, and edges send an address's new guests to one gateway | `limits.md` says so |
| A corrupt token | One that cannot be decoded ends the connection, and any other is reset. Positions cannot be altered | `protocol.md` says so |
| The C# client is for Unity and Godot | It is tested only under Mono | The README, `clients.md` and the client's own page say so |
