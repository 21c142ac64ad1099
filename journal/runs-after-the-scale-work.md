# One machine, after the work on scale

The changes for [the whole world](whole-world-limits.md) were tuned on replays and on separate machines. These runs ask what they did to the workloads of one machine.
**No run met all its bounds.** `capacity` improved, `world` is inconclusive, and `three_armies` and `storm_tls` look worse.

All had plain builds and the checker on, with no warm-up run, on virtual machines of 32 AMD EPYC cores. Each commit ran under its own bench, and `b3fac761` is release 0.4. Times are in milliseconds.
*Wait* is the seconds for which the cores waited for their host. It covers two consecutive runs, so it cannot say which of them was disturbed.

## `world.toml --gateways 9`, by turns

| Commit | View p50 | p99 | p99.9 | Ack p50 | p99 | Failed | Frames a second | µs a player-second: gateway, node | Bounds met, of 14 | Wait |
|---|--:|--:|--:|--:|--:|--:|--:|---|--:|--:|
| `b3fac761` | 81 | 207 | 622 | 26 | 68 | 0.034% | 307,596 | 298, 94 | 7 | 3 |
| `bb7c4e55` | 84 | 197 | 423 | 36 | 87 | 0.063% | 377,217 | 284, 92 | 7 | 4 |
| `b3fac761` | 80 | 226 | 367 | 25 | 77 | 0.025% | 299,382 | 297, 93 | 7 | 2 |
| `bb7c4e55` | 121 | 560 | 1,527 | 61 | 497 | 1.8% | 328,110 | 297, 95 | 6 | 18 |
| `b3fac761` | 72 | 183 | 320 | 21 | 66 | 0.086% | 332,998 | 296, 91 | 7 | 1 |
| `bb7c4e55` | 64 | 133 | 166 | 23 | 60 | 0 | 409,379 | 265, 87 | 9 | 1 |

No promise broke. The median p99 of 197 is inside the release's range, so these runs show no gain in latency. Only the best matches [the earlier 137 to 147](world-with-groups.md).
Gateways use 7.95 to 8.90 of their 9 cores, and make 10 to 23% more frames than the release's. The median acknowledgement is worse in every pair.

## `capacity.toml --scale 0.75 --gateways 8 --edges 5`, by turns

That is 36,000 players over TLS on five cores of edges, three of gateways and four of nodes. Each run followed the same row's run of `world`, and shares its wait.

| Commit | View p50 | p99 | p99.9 | Ack p50 | p99 | Failed | Frames a second | µs: edge, gateway, node | Bounds met, of 15 |
|---|--:|--:|--:|--:|--:|--:|--:|---|--:|
| `b3fac761` | 162 | 853 | 1,110 | 20 | 51 | 0.40% | 135,302 | 116, 83, 99 | 7 |
| `bb7c4e55` | 131 | 617 | 1,263 | 34 | 108 | 0.19% | 228,640 | 135, 82, 101 | 7 |
| `b3fac761` | 224 | 1,012 | 1,348 | 22 | 64 | 1.1% | 98,863 | 111, 83, 100 | 7 |
| `bb7c4e55` | 144 | 376 | 501 | 37 | 75 | 0.05% | 206,291 | 134, 82, 104 | 8 |
| `b3fac761` | 194 | 1,404 | 1,760 | 23 | 285 | 7.9% | 113,766 | 114, 83, 99 | 7 |
| `bb7c4e55` | 111 | 290 | 384 | 31 | 59 | 0.001% | 265,677 | 134, 81, 100 | 8 |

No promise broke. The same gateway cores make about twice the frames, and every p99 is below the release's best. The median acknowledgement is 8 to 15 ms worse.
We expected edges alone to be the limit, but gateways are 98% busy, edges 97% and nodes about 90%. So no role has a core to spare, and we tried no other split.
A gateway costs 82 µs at 6 to 7 frames a second for each player. The target is 55 at 13.

## `three_armies.toml`, by turns

| Commit | View p50 | p99 | Ack p50 | p99 | Failed | Resnapshots | Frames a second | µs: gateway, node | Broken | Wait of the pair |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|--:|
| `b3fac761` | 671 | 11,583 | 149 | 5,693 | 35.5% | 7,195 | 71,542 | 237, 99 | S5 | 154 |
| `00b8fe23` | 210 | Unfinished | 58 | 3,500 | 33.1% | 17,809 | 142,185 | 224, 96 | S5, L1 | |
| `b3fac761` | 218 | 4,403 | 22 | 358 | 23.2% | 3,542 | 137,602 | 237, 102 | None | 1 |
| `00b8fe23` | 118 | 11,305 | 39 | 916 | 33.0% | 19,969 | 201,831 | 227, 94 | L1 | |
| `b3fac761` | 295 | 3,877 | 28 | 352 | 25.9% | 2,918 | 106,745 | 237, 101 | S5 | 150 |
| `00b8fe23` | 133 | Unfinished | 39 | 3,402 | 30.2% | 17,280 | 183,268 | 230, 96 | S5, L1 | |

Every run met 2 of 20 bounds. Only each run's first violation and up to three counts were kept, so other promises may have broken too.
Those kept are of clients that never caught up: frontiers that did not pass their own writes, and subscriptions that went quiet, got no snapshot or did not follow their centre. The first and third runs of `00b8fe23` each had at least 1,500.

**The overload ends worse than in the release.** In the undisturbed pair only the new commit broke a promise, and it failed more calls and had over five times the resnapshots.
Its median is better in every pair, and so is the western camp before the march in two: a p99 of 308 and 370, against 2,142 and 3,197. The cause has not been traced.

## `storm_tls.toml` and `peak_faults.toml`, on `00b8fe23` alone

These did not run on the release. No promise broke. `peak_faults` ran only twice, and `action.toml` not at all.

| Workload | View p50 | p99 | Ack p50 | p99 | Slowest resume | Failed | Resnapshots | Frames a second | µs: edge, gateway, node | Bounds met | Wait |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|---|--:|
| `storm_tls` | 92 | 10,215 | 17 | 2,380 | 15,138 | 1.5% | 16,850 | 314,702 | 140, 68, 31 | 4 of 9 | 68 |
| `peak_faults` | 71 | 538 | 22 | 286 | 2,573 | 0.007% | 0 | 260,917 | 251, 126, 245 | 6 of 13 | |
| `storm_tls` | 89 | 10,543 | 16 | 1,911 | 17,594 | 1.9% | 12,475 | 320,218 | 137, 66, 32 | 5 of 9 | 3 |
| `peak_faults` | 64 | 458 | 20 | 262 | 2,699 | 0.000% | 0 | 268,901 | 239, 106, 249 | 7 of 13 | |
| `storm_tls` | 98 | 16,007 | 24 | 2,384 | 25,296 | 5.9% | 28,592 | 235,152 | 126, 66, 28 | 4 of 9 | 153 |

`storm_tls` resumed its slowest client in [9.0 s on `4175695d`](final-runs.md), and [in less](cheap-arrivals.md) while arrivals were being tuned. Here even the undisturbed run took 17.6 s.
That suggests a regression, which only runs by turns can confirm. Its view p99 in seconds 18 to 27 was 166, 178 and 182. Its p99.9 at the gateway's loss was 3.2, 5.4 and 12.6 s, against an earlier 1.0.

`peak_faults` had a p99 of 322 and 262 before any fault, where `2b2f7e5c` had a median of 180. Its p99.9 at the gateway's loss was 1,024 in the first run, and within the bound of 800 in the second.
