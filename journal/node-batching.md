# How a node batches

**Problem.** A node writes some 40 zones at 14,000 calls a second, or 400 at 10 calls a second each. Either way a batch for each call
is too dear, and a fixed tick would make an idle system wait.

All figures are from `zonedb-bench` on one 32-core virtual machine that others were using, each server on a core of its own, in runs of
12 to 20 s. Each is **one run**, and the same code gave 72% and 89% on different tries, so only large differences mean anything.
Rows of one table were run one straight after another.

## Entries: a pause that is earned
Each entry that a node proposes keeps all its writers' next batches open for 200 µs, and 10 ms at most. So a lone call is proposed at once,
a node makes about 5,000 entries a second at most, and they leave together: one packet a peer, and one sync.

| Pause an entry, and at most | `world.toml`: nodes' cores, ack p50 | `borders.toml`: nodes' cores, ack p50, view p99 |
|---|---|---|
| **200 µs, 10 ms** | 2.86, 22 ms | 4.24, 15 ms, 86 ms |
| 500 µs, 20 ms | 2.63, 29 ms | 3.84, 25 ms, 118 ms |

A tenth of the CPU is not worth 10 ms.

## Turns of the loop
We had assumed that batches would grow by themselves under load. They do, but only once the core is full: in `faults.toml` nodes used 67% of
a core for 1,800 calls a second each. So the driver spaces its turns, after a burst that is long enough for a whole call.
It sleeps the thread, because a task asleep in tokio still wakes it for every packet.

| `world.toml --scale 0.5` | Nodes' cores | ack p50 | view p99 |
|---|---|---|---|
| No spacing | 3.03 | 8.9 ms | 121 ms |
| 1.5 ms | 2.16 | 11.0 ms | 88 ms |

| Spacing | `world.toml`: nodes' cores, ack p50 | `one_zone.toml`: the writer's core, ack p50, p99 |
|---|---|---|
| 1.5 ms | 3.56, 35 ms | 86%, 22 ms, 58 ms |
| Three times a turn's length, up to 4 ms | 2.60, 34 ms | 81%, 29 ms, 61 ms |

We took the middle, twice a turn's length and up to 3 ms, without comparing it with these.

## The rest
- **Commits** go to a follower as a note of a few bytes, not as an append. One that serves no feed is not woken for it.
- **A replica is advanced** only when an input has left it something to do. Before, that was four or five times an entry, each with cold caches.
- **Fan-out.** A replica with more than 16 readers sends to them less often: 100 µs a reader, and 15 ms at most. Transactions that a reader's sieve empties
  wait up to 25 ms for company. Both are reasoned from the cost of a socket write, not measured.
- **Requests get 5 ms of a turn**, after all other input, so that overload cannot make a node miss its peers. It turns newcomers away once the oldest has waited
  for 50 such slices. That was 300 ms at first, and a starved test machine showed that a node which is merely paused then refuses calls.
- **Pictures wait for a reader whose socket is full**, or its replies and pongs would queue behind them.

With all of this, the nodes of `faults.toml` use 39% of a core where they used 67%, and it still exits 0. One run with `--seed 9` missed a bound:
the p99 of spared views during the first power loss was 175 ms, against 150. A build had just started on the same machine. Two short runs of that seed and that
fault showed no rise at it (31 to 77 ms in every second), so we did not find the cause.

## What did not help
Writing the log's files full of zeros beforehand: 186 and 214 µs of CPU a sync, against 203 and 231 for `fallocate`, in a loop of 8 KB appends.

## What is left
The aim was under half a core a node in `world.toml`, and it is **missed**: 63 to 90%. The profile is flat. A sixth is the kernel under the sockets, a sixth the
log's thread, and no function has 5%; the largest are those that first touch a row or its record of calls, which suggests cache misses, three times for each call.
Next: let a follower put off applying until it has a few hundred transactions, and prefetch their rows. Feeds read only the log, so they would not wait.
