# What all the fixes since release 0.3 cost

These runs compare `2b2f7e5c` with release 0.3, `ff2859ff`. They measure all the fixes between the two commits together, and cannot separate one from the rest.
Fixes after `2b2f7e5c` were not measured.

**On `world.toml`, the median p99 from call to view rose by 34%, from 112 to 150 ms, and a player receives 7% more bytes.**
[Under faults](#under-faults), the median view p50 rose by 16% and nodes use 18% more processor time, but the p99 is level.
No run broke a promise or reset a stream, and none met every bound.

## Method

For each workload, each commit ran three times, by turns, on a fresh virtual machine of 32 AMD EPYC cores whose host had other tenants.
Each was a plain release build under its own `zonedb-bench`, with the checker on. There was no warm-up run, and no run is left out.

```sh
cargo build --release
target/release/zonedb-bench workloads/world.toml --gateways 9
target/release/zonedb-bench workloads/peak_faults.toml
```

The workloads are the same in both commits, but each has its own checker and its own version of the game, Driftmere.
The newer game stores gold in a wider column, and has a simpler limit on chat, which the bench raises.

Times are in milliseconds. *View* is from a call to a watcher's frame, *ack* from a call to its answer, and *subscribe* from subscribing to a complete result.
*kbit/s* is what one player receives in the groups country, town and, in `world.toml`, onlookers. *Refused* counts calls refused as overloaded.
*µs* is processor time for each player-second. *Waited* is how long the 32 cores together waited for the host's, in seconds.

## Without faults

Each run of `world.toml` measured 3.2 million calls and 912 subscriptions, which are the onlookers' renewed views. Gateways were at least 95% busy.

| Run | Commit | View p50 | p99 | p99.9 | Slowest | Town's p99 | Ack p50 | p99 | Subscribe p50 | p99 | kbit/s | Bounds met of 14 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|
| 1 | `ff2859ff` | 52.0 | 117.4 | 147.1 | 297.6 | 134.7 | 12.9 | 27.8 | 37.1 | 133.4 | 10.9, 11.8, 15.1 | 11 |
| 2 | `2b2f7e5c` | 69.6 | 161.2 | 215.6 | 471.7 | 152.3 | 20.1 | 45.3 | 40.2 | 100.7 | 11.7, 12.4, 15.9 | 9 |
| 3 | `ff2859ff` | 50.8 | 111.9 | 138.1 | 276.8 | 109.0 | 12.4 | 25.9 | 35.9 | 122.5 | 10.9, 11.8, 15.1 | 11 |
| 4 | `2b2f7e5c` | 59.8 | 136.3 | 172.4 | 360.9 | 127.2 | 15.9 | 37.2 | 36.2 | 85.8 | 11.8, 12.7, 16.1 | 10 |
| 5 | `ff2859ff` | 49.7 | 111.9 | 159.4 | 371.7 | 120.5 | 11.6 | 25.9 | 35.3 | 128.0 | 10.9, 11.9, 15.1 | 12 |
| 6 | `2b2f7e5c` | 63.8 | 150.4 | 198.3 | 1,190 | 131.7 | 17.4 | 47.0 | 37.3 | 106.0 | 11.7, 12.6, 16.1 | 9 |

| Run | Commit | Commits/s | Refused | Failed, % | Reconnects | Gateway µs | Node µs | Largest gateway, MiB | Largest node, MiB | Waited |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `ff2859ff` | 58,214 | 0 | 0 | 16,849 | 292 | 85 | 678 | 1,235 | 1.4 |
| 2 | `2b2f7e5c` | 58,210 | 0 | 0 | 25,552 | 297 | 91 | 704 | 1,196 | 2.2 |
| 3 | `ff2859ff` | 58,215 | 0 | 0 | 14,382 | 292 | 84 | 681 | 1,249 | 1.0 |
| 4 | `2b2f7e5c` | 58,213 | 0 | 0 | 17,433 | 293 | 88 | 705 | 1,238 | 0.5 |
| 5 | `ff2859ff` | 58,215 | 1 | 0.000 | 13,951 | 289 | 83 | 706 | 1,255 | 0.8 |
| 6 | `2b2f7e5c` | 58,208 | 177 | 0.006 | 19,623 | 295 | 88 | 714 | 1,229 | 0.7 |

Before time 0, a stream was reported stalled on a shard 25 times in run 2, once in run 3 and twice in run 6.

- **Every new run was slower than every old one,** in view and in ack. The median view p50 rose from 50.8 to 63.8 ms, view p99 from 112 to 150 ms, and ack p99 from 25.9 to 45.3 ms.
- **More bounds are missed.** Every run missed the bounds on view p99, overall and in the town, and all but run 5 the one on view p50.
  Every new run also missed the view p99 of 150 ms for `give`, and runs 2 and 6 that for crossings.
- **A player in the country receives 7% more bytes,** 11.7 against 10.9 kbit/s.
- **Nodes use 5% more processor time.** Gateways use 1% more, but they had almost none to spare. The median count of reconnects, which are redirections, rose from 14,382 to 19,623.
- **Run 6 refused 177 calls,** and its slowest view took 1.2 s. The cause has not been traced. The other two new runs refused none.
- **A new subscription's median p99 fell from 128 to 101 ms.** Its p50 is about level.

The [earlier runs of `190c8cb0`](cost-of-the-third-fixes.md) had a view p99 of 221 ms and thousands of refusals. [One cause has been fixed](bugs/x-more-refusals-after-the-third-fixes.md), but those runs were not made by turns with these, so much of the difference may be the host's.

## Under faults

Each run of `peak_faults.toml` measured 3.75 million calls of 20,000 players. It times no subscriptions.

| Run | Commit | View p50 | p99 | p99.9 | Slowest | Ack p50 | p99 | kbit/s | Bounds met of 13 |
|---|---|--:|--:|--:|--:|--:|--:|---|--:|
| 1 | `ff2859ff` | 56.1 | 736.8 | 2,361 | 3,264 | 10.5 | 274.9 | 13.5, 14.6 | 7 |
| 2 | `2b2f7e5c` | 66.2 | 749.6 | 2,296 | 3,188 | 15.8 | 265.5 | 14.4, 15.3 | 6 |
| 3 | `ff2859ff` | 53.8 | 475.1 | 2,065 | 2,886 | 9.7 | 193.9 | 13.6, 14.7 | 8 |
| 4 | `2b2f7e5c` | 59.8 | 492.8 | 1,666 | 2,430 | 13.7 | 196.6 | 14.6, 15.7 | 6 |
| 5 | `ff2859ff` | 57.8 | 668.2 | 2,126 | 3,391 | 11.0 | 281.1 | 13.5, 14.5 | 7 |
| 6 | `2b2f7e5c` | 64.9 | 635.4 | 1,897 | 2,841 | 15.5 | 270.1 | 14.4, 15.4 | 6 |

| Run | Commit | Commits/s | Refused | Failed, % | Reconnects | Edge µs | Gateway µs | Node µs | Waited |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `ff2859ff` | 39,474 | 477 | 0.013 | 22,678 | 255 | 223 | 270 | 3.7 |
| 2 | `2b2f7e5c` | 39,468 | 904 | 0.024 | 21,752 | 251 | 232 | 318 | 6.2 |
| 3 | `ff2859ff` | 39,480 | 15 | 0.000 | 20,866 | 245 | 218 | 265 | 1.1 |
| 4 | `2b2f7e5c` | 39,470 | 899 | 0.024 | 18,371 | 241 | 227 | 311 | 0.9 |
| 5 | `ff2859ff` | 39,469 | 901 | 0.024 | 21,609 | 251 | 219 | 268 | 3.8 |
| 6 | `2b2f7e5c` | 39,469 | 835 | 0.022 | 20,375 | 245 | 233 | 315 | 3.7 |

| Seconds | Figure | Bound | `ff2859ff`, runs 1, 3, 5 | `2b2f7e5c`, runs 2, 4, 6 |
|---|---|--:|---|---|
| 5 to 14, before any fault | View p99 | 100 | 253, 189, 310 | 177, 192, 180 |
| 14 to 20, a writer loses power | Ack p99.9 | 400 | 229, 222, 273 | 245, 236, 242 |
| 14 to 20 | View p99.9 | 500 | 303, 267, 310 | 309, 292, 299 |
| 20 to 34 | View p99 | 150 | 138, 146, 145 | 173, 154, 196 |
| 34 to 40, a gateway loses power | View p99.9 | 800 | 1,311, 766, 1,306 | 1,495, 1,629, 1,579 |
| 40 to 54 | View p99 | 150 | 188, 188, 220 | 217, 169, 188 |
| 54 to 62, an edge loses power | Slowest resume | 2,000 | 3,292, 2,952, 3,460 | 3,392, 2,558, 2,949 |
| 54 to 62 | View p99 of those spared | 150 | 402, 336, 439 | 412, 335, 355 |
| 77 to 100, after a writer is wiped | View p99 | 150 | 203, 202, 199 | 206, 175, 196 |

- **The typical call is slower in every new run than in every old one.** The median view p50 rose from 56.1 to 64.9 ms, and ack p50 from 10.5 to 15.5 ms.
- **Nodes use 18% more processor time, and gateways 6% more.** Edges are level. A player in the country receives 7% more bytes.
- **One more bound is always missed.** In seconds 20 to 34, after the loss of a writer, the median view p99 rose from 145 to 173 ms, against a bound of 150 that every old run met.
- **Around the loss of a gateway,** the median view p99.9 rose from 1.3 to 1.6 s, and every new run was slower than every old one.
- **The whole run's p99 is level.** Its median went from 668 to 635 ms for views and from 275 to 266 ms for acks, well inside the old ranges.
  The median count of refusals rose from 477 to 899, which is just inside the old range. Before any fault, the median view p99 fell from 253 to 180 ms, but those ranges overlap too.
