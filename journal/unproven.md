# What is unproven or left out

These gaps are not among [the known issues](../README.md#known-issues), nor among [the bounds that are missed](../docs/performance.md#what-is-missed). Most entries also end with a list of their own.

## Checks

- Changes of members have had the most bugs, and a model found four more that the simulator had not. It checks only safety, at small bounds,
  and leaves out snapshots, founding and raft-rs itself ([membership-model.md](membership-model.md)).
- New faults change what the simulator's old seeds do, so a bug whose only test is its seed is weakly guarded.
  Few seeds reach a window that a row moves into. The simulator's disk has no files, so it does not purge.
- The C# client has not been run in Unity, Godot or .NET, and Mono's TLS makes garbage for it ([csharp-client.md](csharp-client.md#not-covered)).
- The systemd units are verified, and their flags parsed, but no test runs them under systemd ([react-and-packages.md](react-and-packages.md#not-covered)).
- [The audit's page](../testing/audit/README.md) lists what the independent audit does not reach.
- By reading, two things may escape [the guards of loads](bugs/k-load-twice.md): a changed default of a struct's field, and an overdue timer in a line that was exported before a move. Neither has been tried.
- No independent tester has tried an agent's leaving a timeline (`has_left`), partial moments in an object store, or the cut on which a restore falls back when `level` fails.
- No container engine has run the manifests for Kubernetes. No real provider of sign-in or object store has been reached, only mocks ([real-providers.md](real-providers.md), [object-store.md](object-store.md)).

## Limits of the design

- Which of two processes with one id stops is decided by a 2 s probe, so a copy can replace a node that is only cut off. No call is lost by that.
  Two such copies at once count as two lost disks, and a shard with one replica has only the probe ([fencing.md](fencing.md#not-covered)).
- Dead letters are kept until an operator clears them. A zone that has 64 MiB of them stops their senders, and has as much room again for new callers ([moves.md](moves.md#dead-letters-have-no-bound)).
- Gifts from other zones can make a row own five times its limit, and a little more. It can always move and be deleted, in steps ([large-transactions.md](large-transactions.md#owners-that-gifts-have-made-too-large)).
- A wrong time that most nodes start with, or that an operator accepts, can get a session's calls refused, or answered *unknown*, for as long as it was out by ([time.md](time.md#not-covered)).
- Every limit on a payer is for one identity or one row, so many guests together get many shares ([who-pays.md](who-pays.md#not-covered)).
- A disk that something other than the log fills waits for an operator ([log-and-sync.md](log-and-sync.md#a-full-disk)).
- One run of a script can hold its node's thread for about 270 ms ([stopping-scripts.md](stopping-scripts.md#not-covered)).
- A gateway shares its time among identities, but some work is still done in one go, such as copying one very large snapshot ([gateway-isolation.md](gateway-isolation.md#not-covered)).
- A gateway that some node has never answered, or that has had no directory for 10 s, refuses the players whose own zone it cannot reach ([seeing-players-off.md](seeing-players-off.md#a-gateway-that-a-node-does-not-know)).
- One zone without a writer holds up the backup of the whole world, and a backup is not encrypted ([backup.md](backup.md#not-covered)).
- Some bindings compile with a warning: in C#, those of a game with no calls or no queries (CS0414), and in Rust, those of an enum that has fields and a variant called exactly `Unknown` (an unreachable pattern).
- Arguments that follow a slider can make `useQuery` fail and recover by turns, since it does not debounce them.
- Limits on clients are for each gateway, and not for the cluster ([kicks-and-bans.md](kicks-and-bans.md#not-covered)).
- An exchange of requests has no timeout. If a game's `.replied()` rejects, the two sides can disagree until an operator acts on the dead letter ([requests-and-replies.md](requests-and-replies.md#not-covered)).

## Speed

These were measured on earlier code, and not since.

- No run of `world.toml --backup` has met its bounds on latency. All were on a busy host, at a small scale ([backup.md](backup.md#measurements)).
- A zone of 10,000 NPCs at 10 Hz has met its bounds in ten of twelve runs, all on a busy host. With repeating timers in place of `everyRow` it misses 10 Hz ([ticks.md](ticks.md#ten-thousand-npcs)).
- A server's first minute is slower on a machine whose memory is backed on demand ([cold-memory.md](cold-memory.md)).
- In a flood of calls the p99 is 1 to 6 s, and on a busy machine an answer has taken 7.5 s of the 10 allowed ([overload.md](overload.md)).
- Old values rebuilt from a checkpoint were measured in one shard, not in a cluster ([old-values.md](old-values.md)).
- `ten_minutes.toml` has never met its bounds. Its stall and its growing disk [are mended](ten-minutes.md), but no run since has had a quiet host for ten minutes.
- A node's bound on pictures is tested in the cores and the simulator, not by a backlog at the whole world's size ([backfills.md](backfills.md)).
- What repair does to answers, at sixteen replicas at a time, has not been measured.

## The fixes of release 0.6

- The first fixes of overload have had no independent tester, and a third of `login_wave.toml` [may have become slower](room-for-logins.md) with them. What the fixes cost ordinary frames and calls has not been measured.
- A gateway that stops in order stays on the map for 10 s. Without `guest-url`, a relay at its URL once got a guest in during that time.
- In runs of the record check with both releases, one reported D5 and one P3. Neither was traced or repeated.
- The test `it_finds_an_edge_that_forgets_floors_in_a_move` finds its bug only in seeds 865 and 1456 of the 2,000 that it may try. So it takes minutes, and a change of the simulator's schedules could make it miss the bug.

## After the work on speed

- On separate machines, the present code tells [a hundred times as many streams of stalls](speed-on-machines.md) as release 0.5 did on the same hosts. No promise broke, and the cause is not traced.
- Twin clients on two gateways differed in one to three changes in each of three runs, with equal results. Their tester, a model, took those for rows in transit, and did not trace them.
- No tester has tried saturated edges, or the hub's beat under heavy load.
- [The weights of late crowds](bugs/x-crowd-cliff.md) have had no tester.

## Leads

These come from reading, and nobody has shown them.

- A row that crosses a border in every run may never pay a tick's debt.
- A few connections may jump a thread's queue of far snapshots, since it counts requests and not connections.
- A renewed credential may never reach the file of unasked guests.
- The logical clock's lead may skew `zonedb_gateway_feed_lag_seconds` for good.
- A stop between a demoted voter's nomination and its promotion may make the status advise `--for-good` where the plain command is enough.
- No query of the audit compares a hidden column with `q.row()` any longer, though stored games may. Neither the simulator nor the checker judges the events of a dropped result.
