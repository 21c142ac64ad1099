# Floods of calls through an edge

**Problem.** Once every gateway's port had become an [edge](edges.md), `hot_zone.toml` broke L1 and S5: some clients had not been sent their frames 5 s after the last call.
The writer also seemed to saturate at 80,000 calls a second. We first suspected the new [queues on nodes](node-fairness.md) and the [fair queue in gateways](gateway-isolation.md).
Neither was the cause of the broken promises.

All figures here come from a shared 32-core host at load averages of 35 to 165, on which a server got a quarter to three quarters of a core. `1f32755` misses its own bounds there, so the
figures say how each commit degrades, and nothing about the bounds. Each is one run. A pair is the two commits running at the same time, with `--no-pin`.

## Finding it

One gateway with an eighth of the players (`--scale 0.125 --machines 4 --gateways 1`) gets as many calls as each gateway of the full run, and broke L1 as well.
The flooding players' answers had a p50 of 15.6 s, while their neighbours on the same gateway had 127 ms. So the wait was in a queue that each client has to itself, and there are two of those
in an edge's channel, one in each direction. No controller watched either of them: the gateway's rounds were on time, so it refused little.

| Cause | Change |
|---|---|
| Clients that waited for the edge's window took turns of one record, so every answer cost a write to a socket. Before edges, a long turn wrote all of a client's answers at once, which made answers cheaper as the load rose. A client's frames waited behind its answers | A waiting client sends up to 32 units at its turn. Calls still take turns of one, since they gain nothing from runs |
| A turn took 1,024 calls, but gave its own edge 3 ms and one window, which is about 400 writes | The edge gets as long as the rest of the turn took, and its window is refilled within the turn. A turn takes up to 2,048 calls, which is about what it reads from sockets |
| Calls that the gateway had no time for waited at the edge, up to 4,096 for each client, which is 34 s of this flood | The edge refuses a client's calls while its oldest has waited for the window for three checks of 50 ms. That is the node's rule, and it spares a client that stays within its share |

| Pair, at an eighth of the size | Load average | Exit | Flooded answers' p99 in the flood, ms | And 5 to 15 s after it, ms | `1f32755` beside it, ms |
|---|---|---|---|---|---|
| Before | 85 | 3 | Many never came | Many never came | 390 and 180 |
| With runs of records, and the edge's longer share | 76 | 1 | 6,742 | 4,567 | 2,974 and 262 |
| With all three | 58 to 79 | 1 | 817 | 218 | 470 and 39 |

The first version of the refusal asked whether the window was full. An acknowledgement empties it until the next packet is made, so calls that were read in between got through. Its unit test
found that after the last row above was measured. It now asks whether any record is waiting.

The backlog also slowed the writer. A client settles a call only when it has the answer, so each session held thousands of outcomes, and `Session::record` moves all of those that it keeps.
`memmove` was a third of the writer's samples in the broken run, and is under 1% now. We took that link from the code, and did not confirm it with a call graph.

## Following one row in a busy zone

Every view follows its centre's row. The history's index led it to one change in 32, whichever row that was of, and a long frame reads those twice: once to find where to cut the frame, and once to make it.
In the full run the first pass took 9.5% of the gateways' samples and the second 4.6%. The index now has two hashes of the key, which leaves one change in 1,024 and costs 4 bytes for each change.
Each of the two then took under 0.5%.

## The full `hot_zone.toml`

| Code | Load average | A gateway's share of a core | Exit | Commits a second | Answers' p99, s | Connections that ended in silence |
|---|---|---|---|---|---|---|
| Before, pinned | 58 to 100 | 25% | 3 | 6,972 | Most never came | 54,816 |
| With the three changes | 58 to 64 | 55% | 1 | 56,868 | 15.0 | 4,946 |
| With the index too, and the refusal mended | 35 to 48 | 48% | 1 | 68,580 | 6.0 | 159 |
| `1f32755` | 112 to 120 | 28% | 1 | 53,508 | 12.2 | 8,516 |

## Other workloads

None of these pairs broke a promise, and both commits missed their bounds on latency in each.

| Workload | Load average | Figure | Now | `1f32755` |
|---|---|---|---|---|
| `one_zone.toml --scale 0.4 --machines 5 --gateways 2` | 110 | Commits a second | 21,673 | 23,556 |
| | | The writer's processor time for each commit | 12.5 µs | 9.3 µs |
| | | Answers' p99 | 1,475 ms | 529 ms |
| `overload.toml --scale 0.11 --machines 4 --gateways 1` | 104 to 165 | Commits from 20 to 35 s | 125,608 | 163,862 |
| | | The slowest answer in the flood | 5,164 ms | 2,351 ms |
| `borders.toml --scale 0.2 --machines 5 --gateways 1` | 150 to 165 | Commits | 130,474 | 127,745 |
| | | Answers' p99 | 1,432 ms | 1,020 ms |

No node found another silent while that `overload.toml` played.

## A separate edge that cannot keep up

With `--scale 0.25 --machines 6 --gateways 2 --edges 1`, one edge with 41% of a core carried twice the clients of a gateway in the full run. Answers then still queue at the gateway for many seconds,
apparently because a round trip on the link can bring 2,048 calls and take away only 1,536 answers. We tried one remedy, in which a gateway reads nothing from an edge while that edge's answers have waited for 150 ms.

| Design | Load average | Exit | Commits a second | Answers' p99, s | Neighbours' calls refused |
|---|---|---|---|---|---|
| The gateway goes on reading (kept) | 70 | 1 | 41,683 | 18.6 | 0.001% |
| The gateway stops reading | 64 to 80 | 1 | 17,072 | 3.2 | 29% |

Stopping the whole link refuses the neighbours too, and it probably keeps the runs of answers short, so it was dropped. The better design is for the gateway to name the clients whose answers are backed up,
so that the edge refuses only their calls. That needs a new record on the link, and has not been built.

## Honest players beside rejected calls

`node_isolation rejected-calls` had shown a p99 of 226 to 549 ms for every group of honest players alike. Our guess was that the benchmark delayed them itself, since it sent the abuser's 72 MB a second
from the thread that also timed them. The abusers now have a thread of their own, but the runs do not bear the guess out: the old figures did not come back either way.
Runs of one binary differ by a factor of nine, so the likeliest cause is the shared host. They ran one after another, at load averages of 60 to 146, for 20 s except the last of a row, which took 35 s.

| Servers | Abuser's thread | Honest players' p99 in each run, in the worse of the two groups, ms |
|---|---|---|
| Now | Shared | 113, 41, 14, 60 |
| Now | Its own | 43, 39, 28, 93 |
| `1f32755` | Its own | 127, in one run of 20 s |

## Still missed

The second and the last of these items have since been worked on: see [hot-writer.md](hot-writer.md).

- No bound of `hot_zone.toml` on commits or latency has been shown to hold at full size, and `overload.toml`, `borders.toml` and `one_zone.toml` have not been run at full size. They need a quiet host.
- On a starved host the newer code commits up to 23% less than `1f32755`, and its slowest answers take 1.4 to 2.8 times as long. The writer takes 5 to 35% more time for each commit, and its profile is flat.
- While a gateway's rounds are late, it rations all callers. In the last full run it and the nodes refused 12% of the neighbours' calls, where `1f32755` refused 58% at a higher load.
- Nodes found a peer silent once in each of the last two full runs. On this host we cannot say whether the peer had really had no core for 200 ms.
- Nothing refuses calls because their answers wait for a separate edge's window. Only the 4,096 unanswered calls of each client bound that queue, so a flood that lasts to the end of a run could still break L1 there.
