# Sharing a node between zones and callers

**Problem.** All of a node's requests waited in one queue, up to 250 ms deep, and newcomers were refused whoever they were. A flooded zone or one caller's slow calls
therefore delayed and refused everyone on the node. One caller's rejected calls could also fill a zone's 2 GiB of log, after which the zone refused all calls.

## The mechanism

Every request is charged to its zone and its caller, in the ledgers that gateways use too (`model/usage.rs`). The charge is the script's time, 3 µs, and the bytes added to the log.
Timers, messages and hooks are charged to their zone. Four rules use those charges, and `zonedb status` shows the heaviest accounts.

| Rule | Where | What it replaces |
|---|---|---|
| Zones take turns by deficit round robin, and so do the callers in a zone. In a crowd, a light caller goes first | `load/backlog.rs` | The single queue |
| A caller is refused while its own oldest request has waited for 12 slices of 5 ms [in which the thread has run](rolling-upgrades.md). Only a caller who exceeds its share builds up such a queue | `load/backlog.rs` | Refusing every newcomer |
| A throttled function makes its heavy callers wait first | `scheduler.rs` | Making all its callers wait |
| A caller's recent bytes may be only a part of the room that is left in the log, or in the backlog | `accounts.rs` | Limits that all callers reached together. They remain as a last resort |

The last rule is the dynamic threshold that switches use for shared buffers. It needs no count of users: N heavy callers fill about N / (N + 8) of the log, and light callers use the rest.
The pacing of rounds and of socket writes, and the budgets for snapshots of feeds, are still separate controllers.

## Options

- **Serving the account with the least recent usage** starves the heaviest completely, so its requests would never be answered or refused. Not built.
- **Charging elapsed time** would bill a caller for the moment at which the kernel took the core away. Among 3,000 callers, 10 ms of that is thousands of missed turns. The charge uses
  the script's processor time, and any call under 250 µs counts as one turn.
- **One level, by identity alone,** protects neighbours from a few heavy callers, but not from a zone with 100,000 light ones. Not built.

## What failed first

Fair queues alone left the flooding players' p99 at 10 s. The wait was in the gateway and not in the node. Once one call of a session was declined, its later calls queued behind it
and went out 16 at a time, more slowly than they came. Three changes took that p99 to 431 ms:

- The node refuses a call that must follow one that it has refused, and any call that has waited for 40 slices.
- The gateway refuses the unsent calls behind a refused one.
- For the next 50 ms, the gateway refuses that client's calls to that row itself, so that the node need not read them.

The first version of that last rule also counted a refused connect notice. A player with 16 leases could then make no call at all, which 4 of 2,000 simulator seeds found.
In that first version, too, an honest caller in the flooded zone waited for a whole round of 200 callers, with a p50 of 95 ms. Letting light callers go first made it 30 ms.

## Measured

`cargo run --release --example node_isolation -- BINARY ABUSE` starts `zonedb dev`, with 64 honest players in 16 zones. Each figure is one run on a shared 32-core host.
Each cell has the honest players' p99 in milliseconds, and the share of their calls that did not run.

| Abuse | Load average | Honest players | `1f32755` | Now |
|---|---|---|---|---|
| `hot-zone`, 12 s | about 20 | In that zone | 1,442, 77% | 87, none |
| | | Elsewhere | 1,102, 9% | 43, 1 of 3,613 |
| `slow-calls`, 12 s | about 20 | In that zone | 2,049, 36% | 61, none |
| | | Elsewhere | 1,858, 14% | 47, none |
| `rejected-calls`, 35 s | about 80 | In that zone | 159, 0.9% | 226 and 549, none |
| | | Elsewhere | 114, none | 234 and 511, none |

With rejected calls, `1f32755` logged 2.1 GB, and began to refuse honest players as the run ended. Now the abuser gets 0.35 GB. The p99 of the two new runs misses the target of 100 ms,
and is worse than the old run's. It was the same for every group, which suggests stalls of the shared disk or of the benchmark itself. Later runs gave 14 to 113 ms ([floods.md](floods.md#honest-players-beside-rejected-calls)).

At load averages of 60 to 96, `hot-zone` and `slow-calls` gave the honest players a p99 of 36 to 331 ms. The flooded zone ran 16,149 of the abusers' calls, where `1f32755` ran 19,476.
In an earlier pair of runs, before light callers went first, it ran 23,870 against 20,253. So any change in throughput is within this host's noise.

## Still missed

The first two items describe the runs of that time. [floods.md](floods.md) has the cause of the broken promise, its remedy and later runs.

- **`hot_zone.toml` does not pass.** It has had no quiet host. In the best run, at a load average of 20, the writer was 99% busy at 80,000 calls a second, where 150,000 are required.
  The gateways were 78 to 93% busy and fell seconds behind, so the checker reported L1 as broken: streams had not converged 5 s after the end. The flooded zone's answers had a p99
  of 4.8 s. That was before gateways were shared among identities. A run after that change, at a load average of 53, committed about 90,000 a second and failed in the same way.
  `1f32755` has not been run on an equally quiet host, so we do not know how much of the shortfall is the host's. The writer's profile is mostly cache misses: 8% allocation,
  6% copying, and about 6% in the queues and ledgers.
- `borders.toml` and `one_zone.toml` broke no promise at a load average of about 60, but missed their bounds on latency and on refused calls. `faults.toml`, `overload.toml` and the full
  `peak_faults.toml` have not been run since these changes.
- A script cannot be interrupted and resumed. A caller who can make a run last its full 250 ms gets only a quarter of the thread, but each such run still delays the whole node by that long.
- The calls of a throttled caller can wait at the gateway for 10 s, since some of them keep getting through.
- We did not reduce the nodes' processor time in `world.toml`. Its profile is flat: no function has over 5%, and the queues and ledgers take about 2%.
