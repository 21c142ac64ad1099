# What the third set of fixes cost

These runs compare `190c8cb0` with `f59cbf88`, which already had [the second set](cost-of-the-second-fixes.md).
They measure all the fixes between the two commits together, and cannot separate one from the rest. Fixes after `190c8cb0` were not measured.

**A new subscription is five times as fast, but four times as many calls are refused, and the slowest calls are slower.**
On `world.toml`, two of the three new runs missed the bound on failed calls, which every old run met.
[Under faults](#under-faults), the median p99 from call to view rose by 23%. No run broke a promise or reset a stream, and none met every bound.

## Method

For each workload, each commit ran three times, by turns, on a fresh virtual machine of 32 AMD EPYC cores whose host had other tenants.
Each was a plain release build under its own `zonedb-bench`, with the checker on. There was no warm-up run, and no run is left out.

```sh
cargo build --release
target/release/zonedb-bench workloads/world.toml --gateways 9
target/release/zonedb-bench workloads/peak_faults.toml
```

The workloads and the game are the same in both commits, but the checkers differ. The newer one allows a busy gateway to reset a late stream, which none did.

Times are in milliseconds. *View* is from a call to a watcher's frame, *ack* from a call to its answer, and *subscribe* from subscribing to a complete result.
*kbit/s* is what one player receives in the groups country, town and, in `world.toml`, onlookers. *Refused* counts calls refused as overloaded.
*µs* is processor time for each player-second. *Waited* is how long the 32 cores together waited for the host's, in seconds.

## Without faults

Each run of `world.toml` measured 3.2 million calls and 912 subscriptions, which are the onlookers' renewed views. Gateways were at least 98% busy.

| Run | Commit | View p50 | p99 | p99.9 | Slowest | Town's p99 | Ack p50 | p99 | Subscribe p50 | p99 | kbit/s | Bounds met of 14 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|
| 1 | `f59cbf88` | 92.0 | 237.2 | 449.8 | 1,258 | 222.7 | 29.4 | 68.5 | 260.2 | 636.9 | 11.4, 12.0, 15.5 | 7 |
| 2 | `190c8cb0` | 75.7 | 221.3 | 471.3 | 1,813 | 351.5 | 23.7 | 74.6 | 41.9 | 123.6 | 11.6, 12.3, 15.9 | 6 |
| 3 | `f59cbf88` | 78.1 | 183.3 | 300.0 | 1,229 | 182.4 | 24.6 | 62.4 | 222.0 | 428.8 | 11.6, 12.3, 15.8 | 7 |
| 4 | `190c8cb0` | 80.0 | 250.8 | 549.4 | 1,464 | 509.4 | 25.3 | 80.0 | 44.2 | 147.6 | 11.6, 12.1, 15.9 | 6 |
| 5 | `f59cbf88` | 71.7 | 178.9 | 279.3 | 651.7 | 187.3 | 21.5 | 59.5 | 206.6 | 447.5 | 11.7, 12.4, 16.0 | 7 |
| 6 | `190c8cb0` | 76.4 | 213.4 | 373.8 | 1,378 | 244.2 | 22.7 | 75.0 | 42.2 | 130.0 | 11.6, 12.2, 15.9 | 7 |

| Run | Commit | Commits/s | Refused | Failed, % | Reconnects | Gateway µs | Node µs | Largest gateway, MiB | Largest node, MiB | Waited |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `f59cbf88` | 58,188 | 810 | 0.025 | 26,011 | 298 | 94 | 738 | 1,182 | 63.9 |
| 2 | `190c8cb0` | 58,148 | 3,310 | 0.103 | 26,809 | 297 | 92 | 734 | 1,206 | 1.5 |
| 3 | `f59cbf88` | 58,190 | 905 | 0.028 | 27,620 | 297 | 93 | 654 | 1,187 | 2.2 |
| 4 | `190c8cb0` | 58,124 | 4,533 | 0.142 | 29,714 | 297 | 93 | 651 | 1,213 | 1.8 |
| 5 | `f59cbf88` | 58,207 | 101 | 0.003 | 28,350 | 296 | 91 | 715 | 1,178 | 0.7 |
| 6 | `190c8cb0` | 58,182 | 1,333 | 0.042 | 28,680 | 297 | 92 | 710 | 1,215 | 2.6 |

Before time 0, a stream was reported stalled on a shard ten times in run 1, once in run 5 and twice in run 6.

- **A new subscription's median p50 fell from 222 to 42 ms,** and its p99 from 448 to 130 ms. [A snapshot no longer waits for the sweep](bugs/x-snapshot-waits-for-the-sweep.md).
- **Every new run refused more calls than every old one.** The median rose from 810 to 3,310, and runs 2 and 4 missed the bound of 0.1%. The cause has not been traced.
- **The tails are longer.** The median ack p99 rose from 62.4 to 75.0 ms, and the town's view p99 from 187 to 352 ms. In both, every new run was slower than every old one.
  The median view p99 rose from 183 to 221 ms. That is inside the old range only because of run 1, which waited far longer for the host.
- **View p50, ack p50, bytes and processor time are level.** The largest node held about 3% more memory.

## Under faults

`peak_faults.toml` times no subscriptions.

| Run | Commit | View p50 | p99 | p99.9 | Slowest | Ack p50 | p99 | kbit/s | Bounds met of 13 |
|---|---|--:|--:|--:|--:|--:|--:|---|--:|
| 1 | `f59cbf88` | 68.4 | 753.7 | 2,148 | 3,015 | 16.6 | 254.6 | 14.3, 15.3 | 6 |
| 2 | `190c8cb0` | 67.3 | 656.4 | 2,026 | 2,840 | 16.0 | 231.7 | 14.3, 15.2 | 6 |
| 3 | `f59cbf88` | 64.6 | 617.5 | 2,023 | 2,952 | 15.3 | 226.2 | 14.4, 15.5 | 7 |
| 4 | `190c8cb0` | 71.7 | 823.8 | 2,224 | 3,260 | 17.2 | 408.1 | 14.1, 15.1 | 6 |
| 5 | `f59cbf88` | 66.0 | 650.8 | 2,095 | 3,260 | 15.8 | 226.8 | 14.3, 15.3 | 6 |
| 6 | `190c8cb0` | 71.8 | 799.2 | 1,870 | 2,532 | 16.8 | 343.3 | 14.2, 15.2 | 6 |

| Run | Commit | Commits/s | Refused | Failed, % | Reconnects | Edge µs | Gateway µs | Node µs | Waited |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `f59cbf88` | 39,460 | 1,598 | 0.043 | 21,091 | 245 | 226 | 313 | 8.6 |
| 2 | `190c8cb0` | 39,465 | 1,172 | 0.031 | 20,671 | 242 | 228 | 312 | 3.3 |
| 3 | `f59cbf88` | 39,472 | 562 | 0.015 | 20,580 | 240 | 224 | 311 | 3.5 |
| 4 | `190c8cb0` | 39,455 | 1,991 | 0.053 | 21,053 | 239 | 227 | 316 | 11.7 |
| 5 | `f59cbf88` | 39,468 | 836 | 0.022 | 21,278 | 240 | 224 | 312 | 1.8 |
| 6 | `190c8cb0` | 39,449 | 2,620 | 0.070 | 18,660 | 237 | 227 | 313 | 2.2 |

| Seconds | Figure | Bound | `f59cbf88`, runs 1, 3, 5 | `190c8cb0`, runs 2, 4, 6 |
|---|---|--:|---|---|
| 5 to 14, before any fault | View p99 | 100 | 208, 206, 197 | 219, 226, 209 |
| 14 to 20, a writer loses power | Ack p99.9 | 400 | 322, 268, 250 | 246, 253, 366 |
| 14 to 20 | View p99.9 | 500 | 374, 339, 322 | 315, 355, 426 |
| 20 to 34 | View p99 | 150 | 174, 147, 172 | 161, 173, 237 |
| 34 to 40, a gateway loses power | View p99.9 | 800 | 1,686, 1,378, 1,288 | 1,452, 1,708, 2,226 |
| 40 to 54 | View p99 | 150 | 233, 196, 259 | 189, 231, 223 |
| 54 to 62, an edge loses power | Slowest resume | 2,000 | 3,042, 3,151, 3,215 | 2,858, 3,194, 2,497 |
| 54 to 62 | View p99 of those spared | 150 | 422, 355, 411 | 443, 557, 378 |
| 77 to 100, after a writer is wiped | View p99 | 150 | 205, 193, 209 | 203, 212, 210 |

In run 5, a stream was reported stalled on a shard 16 times.

- **The fixes are probably slower here, but the ranges overlap.** The median view p50 rose from 66.0 to 71.7 ms, view p99 from 651 to 799 ms, ack p99 from 227 to 343 ms, and refusals from 836 to 1,991.
  Each new median is above the old range, but run 2 was better than run 1 in all four.
- **Around the loss of a gateway,** the median view p99.9 went from 1.4 to 1.7 s.
- **Bytes and processor time are level,** with medians within 2%.
