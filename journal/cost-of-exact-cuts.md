# What exact cuts and the fixes beside them cost

`7c24c68d` has exact frames with closing on demand, a tag in every token and a second sync for each commit.
These runs compare it with release 0.3 (`ff2859ff`). They cannot separate the three changes from each other, or from the other fixes between the two commits.

**A player receives about 7% more bytes. Latency may have risen too, but the release's own runs differ by more than the two commits do.** No run broke a promise, and none met every bound.

## Method

Each commit ran three times, by turns, on one fresh virtual machine of 32 AMD EPYC cores whose host had other tenants.
Each was a plain release build under its own `zonedb-bench`, with the checker on. The bench's source and the workload are the same in both. There was no warm-up run, and no run is left out.

```sh
cargo build --release
target/release/zonedb-bench workloads/world.toml --gateways 9
```

## Every run, in order

Times are in milliseconds. *View* is from a call to a watcher's frame, and *ack* to its answer. *kbit/s* is what one player receives in the groups country, town and onlookers.

| Run | Commit | View p50 | p99 | p99.9 | Slowest | Ack p50 | p99 | Subscribe p50 | p99 | kbit/s | Bounds met of 14 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|
| 1 | `ff2859ff` | 70.7 | 268.8 | 1,120 | 2,781 | 18.6 | 119.4 | 49.2 | 228.5 | 10.8, 11.5, 15.0 | 6 |
| 2 | `7c24c68d` | 66.8 | 147.7 | 201.6 | 1,181 | 17.7 | 39.3 | 57.5 | 187.0 | 11.6, 12.4, 15.8 | 9 |
| 3 | `ff2859ff` | 58.5 | 135.9 | 177.5 | 390.8 | 15.3 | 38.0 | 39.7 | 148.2 | 10.9, 11.7, 15.0 | 10 |
| 4 | `7c24c68d` | 59.2 | 129.2 | 159.7 | 337.2 | 15.2 | 34.6 | 50.1 | 144.9 | 11.8, 12.6, 16.0 | 11 |
| 5 | `ff2859ff` | 50.0 | 108.9 | 139.5 | 263.5 | 11.9 | 27.0 | 35.1 | 126.8 | 10.9, 11.9, 15.1 | 12 |
| 6 | `7c24c68d` | 66.0 | 154.2 | 197.2 | 404.2 | 18.3 | 50.4 | 51.8 | 179.7 | 11.7, 12.4, 15.9 | 8 |

Each run measured 3.2 million calls, at 58,230 a second. *µs* is processor time for each player-second. *Waited* is how long the 32 cores together waited for the host's, in seconds.

| Run | Commit | Commits/s | Calls refused | Mean commit time, each node | Gateway µs | Node µs | Waited |
|---|---|--:|---|---|--:|--:|--:|
| 1 | `ff2859ff` | 58,011 | 10,668 overloaded and 124 unavailable (0.34%) | 11.95, 12.85, 11.63 | 297 | 90 | 12.2 |
| 2 | `7c24c68d` | 58,200 | 617 overloaded (0.019%) | 9.83, 10.28, 9.42 | 298 | 90 | 3.3 |
| 3 | `ff2859ff` | 58,212 | 4 overloaded | 8.48, 8.81, 8.35 | 297 | 87 | 7.6 |
| 4 | `7c24c68d` | 58,213 | None | 8.57, 8.65, 8.76 | 294 | 87 | 0.8 |
| 5 | `ff2859ff` | 58,215 | None | 6.87, 7.00, 6.41 | 289 | 83 | 0.6 |
| 6 | `7c24c68d` | 58,211 | None | 11.88, 9.85, 10.19 | 296 | 90 | 1.7 |

## What they show

- **Bytes rose in every run and group.** In the median run, a country player went from 10.9 to 11.7 kbit/s, which is about 100 bytes more a second.
- **A new subscription was slower.** Its median p50 went from 39.7 to 51.8 ms, and every new run's p50 was above every old one's.
- **The cost from call to view is unsettled.** The median p50 went from 58.5 to 66.0 ms, and the median p99 from 135.9 to 147.7 ms. Both lie inside the release's range.
- **The noise probably flatters the fixes.** The release's first two runs waited longest for the host, and its worst was the machine's first. In the two quietest runs, 5 and 4, the fixes were 9 ms slower at p50 and 20 ms at p99, but that is one run each.

Gateways were at least 95% busy in every run, so a slower host shows strongly in latency. The shipped, optimized build was not measured.

## With a round trip before each call

`14981c1e` adds one round trip between nodes before each call (the fix of leads-7). It was compared with `ff2859ff` by the same method, on another fresh machine, and no run is left out.
These runs measure all the fixes between the two commits together, and cannot separate the round trip from the rest.

**From call to view, the median p50 rose from 57.0 to 70.7 ms, and the median p99 from 173.7 to 240.9 ms.** No run broke a promise, and none met every bound.

| Run | Commit | View p50 | p99 | p99.9 | Slowest | Ack p50 | p99 | Subscribe p50 | p99 | kbit/s | Bounds met of 14 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|
| 1 | `ff2859ff` | 62.3 | 183.3 | 257.3 | 439.9 | 15.3 | 77.1 | 45.4 | 184.6 | 10.9, 11.7, 14.9 | 7 |
| 2 | `14981c1e` | 84.9 | 346.6 | 587.3 | 1,947 | 23.5 | 172.4 | 61.7 | 300.0 | 11.5, 12.0, 15.6 | 7 |
| 3 | `ff2859ff` | 57.0 | 173.7 | 264.4 | 519.5 | 13.7 | 67.4 | 42.2 | 163.1 | 10.9, 11.7, 15.1 | 7 |
| 4 | `14981c1e` | 70.7 | 240.9 | 406.8 | 1,617 | 19.5 | 104.5 | 55.4 | 214.8 | 11.6, 12.3, 15.8 | 7 |
| 5 | `ff2859ff` | 50.9 | 127.4 | 208.5 | 417.8 | 11.6 | 28.5 | 35.6 | 127.4 | 10.9, 11.8, 15.1 | 11 |
| 6 | `14981c1e` | 61.5 | 168.2 | 234.1 | 531.2 | 15.8 | 56.1 | 49.0 | 157.3 | 11.8, 12.6, 15.9 | 8 |

| Run | Commit | Commits/s | Calls refused | Reconnects | Mean commit time, each node | Gateway µs | Node µs | Waited |
|---|---|--:|---|--:|---|--:|--:|--:|
| 1 | `ff2859ff` | 58,210 | 61 overloaded | 17,374 | 10.07, 10.76, 10.00 | 295 | 85 | 151.7 |
| 2 | `14981c1e` | 58,152 | 2,796 overloaded and 1 unavailable | 31,694 | 14.37, 14.86, 14.74 | 294 | 90 | 122.5 |
| 3 | `ff2859ff` | 58,212 | 65 overloaded | 16,945 | 8.68, 9.49, 8.87 | 293 | 84 | 69.8 |
| 4 | `14981c1e` | 58,181 | 1,495 overloaded | 23,978 | 11.13, 11.06, 11.57 | 295 | 89 | 68.1 |
| 5 | `ff2859ff` | 58,215 | None | 14,435 | 6.19, 6.44, 6.53 | 292 | 82 | 34.1 |
| 6 | `14981c1e` | 58,211 | 4 overloaded | 15,434 | 8.76, 8.40, 8.47 | 294 | 87 | 23.6 |

- **Each new run was slower than the release's run before it,** though it waited less for the host. The median ack p50 went from 13.7 to 19.5 ms, and its p99 from 67.4 to 104.5 ms. The new medians of view and ack lie above the release's range.
- **More calls were refused.** In run 2, 0.087% of calls failed, near the bound of 0.1%. That run also reported a stream stalled on a shard four times before time 0.
- **Bytes and the nodes' processor time each rose by about 6%.** The medians went from 10.9 to 11.6 kbit/s for a country player, and from 84 to 89 µs.
- **The size of the cost is uncertain.** The cores waited 24 to 152 seconds for this host, against 0.6 to 12 in the first comparison, and both commits got faster as the waiting fell. So these figures cannot be compared directly with those of `7c24c68d`.
