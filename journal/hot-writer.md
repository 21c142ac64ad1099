# What a call costs a hot zone's writer

**Problem.** In `hot_zone.toml` the writer reached about 80,000 calls a second, where 150,000 are required, and 175,000 while it is offered 360,000. With a separate edge that was short of CPU, a flood's answers waited for 18 s.

All figures here come from a 32-core host that was shared with builds and simulations, at load averages of 30 to 90. Each is one run.

## Measuring the writer alone

The whole workload needs about 20 idle cores, so on this host it measured the gateways' starvation. `cargo run --release --example writer_load -- BINARY RATE...` plays the part of eight gateways on one thread, against three real nodes.
The same program, compiled against `1f32755`, measured that commit. The table has the processor time of the writer's loop for each commit, with its refusals, in two rounds that ran by turns.

| Calls offered each second | `1f32755`, µs | Before, µs | After, µs | Commits a second, before | And after | p99 in ms: `1f32755`, before, after |
|--:|--:|--:|--:|--:|--:|--:|
| 60,000 | 8.8, 8.0 | 10.3, 9.5 | 8.3, 7.7 | 60,000 | 60,000 | 28, 78, 13 |
| 150,000 | 6.5, 6.5 | 9.7, 9.4 | 7.0, 7.5 | 94,000, 71,000 | 136,000, 125,000 | 103, 306, 130 |
| 360,000 | 4.8, 6.2 | 10.1, 9.7 | 7.0, 7.7 | 83,000, 69,000 | 136,000, 127,000 | 789, 347, 284 |

The last column is from the first round. The writer had 67 to 91% of a core before and 94 to 98% after, so the host flatters the gain in commits. The times are the fairer measure.

## What the time was

The profile had looked flat. Grouped by cause it was not.

| Cause | Share | Change |
|---|--:|---|
| Small allocations, whose free lists had left the cache because queued requests and undo records outlive a turn | 7 to 9% | `Cells` of up to 22 bytes and a call's name are stored inline |
| A queue, a buffer and two hash lookups for each caller, also when nobody had to wait | about 12% | Requests share one slab. They stay in one list, in order of arrival, until they have taken half a slice |
| Cache misses on a session's outcomes and on its caller's account | about 6% | They are prefetched in a further pass over the next 16 requests |
| Refusals, at about 1.8 µs each. A gateway paused a refused player for 50 ms, and then filled the player's queue until the node refused all of it again | up to 25% in a flood | For a second after a refusal, that player may have only half as many calls to that row unanswered. Refusals at the node fell from 96,000 a second to 14,000 |

The first three changes, without the single list, gave only 10%. We had guessed that allocation was most of the gap, and it was a third of it.
The first version of the single list sorted the requests only after a call of over 250 µs. A test showed that twenty calls just under that could keep a light caller out of a whole slice.

The script is now 37% of the writer's time, and nothing else is over 7%. Compiling QuickJS without its assertions was not tried, since that is checking less.

## Answers that pile up for a slow edge

A gateway now names the clients whose answers have waited 150 ms for the edge's window, and the edge refuses their new calls for 100 ms. The runs are of `hot_zone.toml --scale 0.25 --machines 6 --gateways 3 --edges 1 --no-pin`.

| Design | The edge's share of a core | Commits a second in the flood | Answers' p99 in the flood, ms | And 5 to 15 s after it, ms | Neighbours' view p99 in the flood, ms |
|---|--:|--:|--:|--:|--:|
| Nothing is refused for this | 45% | 71,000 | 17,187 | 12,067 | 1,780 |
| Each call is refused at once | 94% | 58,000 | 671 | 313 | 654 |
| The same | 66% | 20,000 | 1,608 | 1,193 | 1,584 |
| **Refusals wait up to 300 ms to share a write** (kept) | 63% | 32,000 | 978 | 95 | 824 |

Refusing at once cost a write to a socket for each call, and the edge had little time left for answers. Latency is now bounded and recovers, but a starved edge carries fewer commits than it did, because a queue of many seconds let it write 32 answers at a time.

## Still missed

- The writer needs 7.0 to 7.7 µs a commit on this host. That allows about 135,000 commits a second, where the workload asks for 150,000 and 175,000. It has not been measured on a quiet host.
- In a flood `1f32755` still commits more, by keeping one queue that is several times as deep. It does not protect honest callers.
- The full `hot_zone.toml` broke no promise, and missed eight of its nine bounds, with each gateway on 40% of a core. Its answers' p99 was 6.8 s in the flood and 1.3 s after it, against 18.6 s and 10.8 s before, on a somewhat busier host.
- The neighbours of a flood still wait as long as the flooding players at an edge that is short of CPU.
