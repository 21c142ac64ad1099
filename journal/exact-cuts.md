# Frames that end at one time

## The problem

A gateway could not tell a quiet zone from a late one, so a frame took each mirror's head, whatever its stamp. One zone could run ahead of another. When a query then reached a zone that the client had already seen further, it read that zone only from the client's floor.

Independent testers (models) showed on real processes that this loses changes and events in silence: with no fault ([streams-1](bugs/streams-1-resume-skips-a-zone.md)), over one slow link ([record-1](bugs/record-1-expelled-member-reads-on-over-a-slow-link.md), [record-3](bugs/record-3-view-skips-a-late-zone.md), [record-7](bugs/record-7-new-member-reads-earlier-lines.md)), after a pause ([record-2](bugs/record-2-expelled-member-reads-on-after-a-pause.md)) and after a partition ([streams-2](bugs/streams-2-gift-comes-without-its-insert.md)).

## The rule

Every frame ends at one time, and each of its zones is at its last transaction up to then. That time is at most the least stamp of the mirrors' heads. A select reads a zone from the instant at which it reaches it. Floors, answers, searches and the starts of mirrors can only raise the time, for all zones together.

A transaction is later than all that it needs, so such a cut is consistent without any check. That let us delete the stepping back over needs, the shards that counted late, the rows that were carried through them, and the guard of a column's shard.

## Closing time

A quiet zone must somehow say that it has nothing more up to a time.

| Option | What decided |
|---|---|
| Guard only the zone of a column | A late guild's old chat is still judged by the new membership |
| A watermark that the writer announces | A deposed writer can announce 100 while its successor stamps 99 |
| A watermark that a majority echoes | A node that restarts forgets its echo, and so does a cluster |
| A watermark under a logged bound | A successor must wait the bound out, or jump the clock and so break R7 |
| An empty transaction on a timer | It costs too much when idle |
| An empty transaction on demand, at the writer's time (`Ask::Head`) | Each one leaves the other zones behind in turn. It is used until `finalize`, since release 0.3 has it |
| The same, at exactly the stamp asked for (`Ask::Close`) | Chosen. An idle world commits nothing |

A prototype ran three nodes with 2,025 zones on one shared machine, once or twice for each row.

| Idle world | Commits/s | Nodes' cores | Memory, GB |
|---|--:|--:|--:|
| A timer of 25 ms | 62,000 to 76,000 | 3.2 to 5.9 | 5.2 to 5.7 |
| `Head`, with every zone watched | 3,600 | 0.48 | 0.41 |
| `Close`, with every zone watched | 0 | 0.14 | 0.27 |

A gateway's thread asks a zone at most every 25 ms. It asks at once for an unsent change, and after a second for anything else.

The oracle plants four weaker rules, and both its judges find each: taking every mirror's head, guarding only the zones of followed rows, an announced watermark, and closing time while zones still join at their floors.
The simulator did not find the watermark in 2,000 seeds, probably because its nodes share a clock.
A scene of the oracle stands in for the echoed watermark, without its protocol: a zone keeps its unlogged promises until it restarts with a slow clock. Both judges accept it without the restart, and reject it with one.
The bounded watermark is not planted. By reasoning, no judge of frames could find it: its frames are exact cuts, and R7 goes by logical timestamps. Its jump of the clock only parts those from real time, which `crates/node/tests/node/stamps.rs` checks.

## What went wrong on the way

- **A snapshot could be outrun.** While it waits for a new zone to close, the connection's other subscriptions move on, so the closing is always too early. They now wait too, unless that zone is known to be late.
- **A stalled stream must still be able to unsubscribe.** So a frame in which no zone moves needs nothing closed.
- **A closing hid a longer wait.** A snapshot that needed a quiet zone and a stopped one waited for each by turns, and was never reported as stalled.
- **Closings expired quiet tokens.** One stream's closings move a zone's log, and an absent client's position then fell behind the retention. A zone now records where its run of closings, a *lull*, began. A feed tells of the lull in which its past begins, and a stream may pass it.
  Our first version moved the stream's frontier for good, so a frame that stood still had one zone ahead. The strict checker found that in two simulator seeds.
- **A closing can fill a lost position with an old stamp.** The checks for a world that was put back to a copy expected a later one. Mirrors now compare stamps for equality, and a seal tells the time of its frontier. No closing is earlier than its writer's start. A token can still be believed if a lull that is beyond the retention fills its lost positions.
- **A token of release 0.3 can end at several times.** It resumes, unless a select reaches a zone at a time that the client has seen that zone pass, while another of the token's zones is later still. Nobody can tell what that client was sent, so it is reset.

## Costs

- All of a connection's queries wait for any one of its zones, as in a failover. A player that walks away from a stopped zone stays stalled until the zone returns, the retention passes or the game subscribes again.
- A filtered feed takes 11 bytes for each transaction that it leaves out, where a whole run took two.
- Every frame has a tag, of nine bytes with its length.
- Until `finalize`, zones that are watched together commit about once a second when idle, and those transactions form no lull.
- A change waits for the other zones' closings, and then for its connection's next turn.

Release builds ran by turns with `ff2859ff`, on 32 cores that other work kept at a load of 120 to 330. So the times are high and noisy for both, and only the counts are exact. `world.toml` ran twice for each, with `--scale 0.05 --machines 5 --gateways 2 --no-pin --cold`. Its zones are much quieter at that scale, so closings are far more frequent than at the full one, which was not run.

| | `ff2859ff` | Exact cuts |
|---|--:|--:|
| `smoke.toml`: call to view, p50 and p99, ms | 16, 55 | 28, 72 |
| `smoke.toml`: kbit/s a player | 13.3 | 15.5 |
| `smoke.toml`: transactions | 21,470 | 28,754 |
| `world.toml`: call to view, p50, ms | 63 and 51 | 89 and 86 |
| `world.toml`: call to view, p99, ms | 243 and 127 | 246 and 212 |
| `world.toml`: subscribing, p50, ms | 30 and 16 | 67 and 72 |
| `world.toml`: kbit/s a player in the country | 3.4 and 3.5 | 3.8 |
| `world.toml`: transactions | 189,000 | 323,000 and 333,000 |
