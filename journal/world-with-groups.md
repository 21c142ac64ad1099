# The main workload with groups

[Groups](groups.md) and [the beat](quiet-worlds.md) were tuned on replays and counts. These runs ask what they and the other changes since release 0.4 gain together, on real sockets.

`zonedb-bench workloads/world.toml --gateways 9` ran by turns, with plain builds and the checker on, on a virtual machine of 32 AMD EPYC cores. Each commit ran under its own bench. Times are in milliseconds.

| Run | Commit | View p50 | p99 | p99.9 | Ack p50 | p99 | Frames a second | Calls refused | Gateways' cores, of 9 | Reconnects |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `b3fac761` | 74.2 | 198.9 | 318 | 21.4 | 59.0 | 311,701 | 1,252 | 8.92 | 32,877 |
| 2 | `5cca5798` | 71.0 | 138.0 | 171 | 26.2 | 52.0 | 395,754 | 0 | 8.71 | 4,271 |
| 3 | `b3fac761` | 92.8 | 232.8 | 377 | 28.0 | 67.8 | 253,667 | 633 | 8.93 | 27,412 |
| 4 | `5cca5798` | 70.8 | 146.6 | 211 | 25.8 | 62.3 | 391,492 | 2 | 8.63 | 4,724 |
| 5 | `b3fac761` | 68.6 | 167.3 | 230 | 19.5 | 50.5 | 336,484 | 2 | 8.89 | 30,277 |
| 6 | `5cca5798` | 67.8 | 137.0 | 169 | 22.5 | 53.7 | 399,466 | 0 | 8.27 | 6,691 |

No run broke a promise, and none met the bound of 100 ms. The host disturbed the third run, whose cores waited 118 s in all, against at most 7 s in the others.

The tail is shorter in every pair, and gateways make about a quarter more frames on slightly fewer cores. They are still full, since here they also serve the clients' sockets.
The median view is unchanged. The median acknowledgement is 3 to 5 ms worse in the two undisturbed pairs, and that has not been traced.
