# What the second set of fixes cost

These runs compare `c85598ed` with `ce8433c9`, which already had [exact cuts and the round trip before each call](cost-of-exact-cuts.md).
They measure all the fixes between the two commits together, and cannot separate one from the rest.

**A new subscription takes about four times as long: its median p50 rose from 60 to 256 ms.** Bytes and processor time did not rise.
The host was too noisy to settle the cost from call to view. No run of `world.toml` broke a promise, and none met every bound.
[Under faults](#under-faults-against-release-03), all the fixes since release 0.3 have raised the p99 from call to view by half.

## Method

Each commit ran three times, by turns, on one fresh virtual machine of 32 AMD EPYC cores whose host had other tenants.
Each was a plain release build under its own `zonedb-bench`, with the checker on. There was no warm-up run, and no run is left out.

```sh
cargo build --release
target/release/zonedb-bench workloads/world.toml --gateways 9
```

The workload is the same in both commits, but the game differs a little. Since `6ce46b72`, Driftmere's `say` adds up the speaker's own lines once, and never reads the zone's whole chat.
The newer bench raises that limit to 1 MiB, which is its only change. A player's `gold` also has a wider type.

## Every run, in order

Times are in milliseconds. *View* is from a call to a watcher's frame, *ack* from a call to its answer, and *subscribe* from subscribing to a complete result.
*kbit/s* is what one player receives in the groups country, town and onlookers.

| Run | Commit | View p50 | p99 | p99.9 | Slowest | Ack p50 | p99 | Subscribe p50 | p99 | kbit/s | Bounds met of 14 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|
| 1 | `ce8433c9` | 63.1 | 141.4 | 192.9 | 543.5 | 17.8 | 45.5 | 48.9 | 161.4 | 11.8, 12.5, 15.9 | 10 |
| 2 | `c85598ed` | 103.2 | 334.6 | 534.0 | 1,500 | 36.7 | 166.1 | 266.8 | 586.2 | 11.3, 11.9, 15.4 | 7 |
| 3 | `ce8433c9` | 111.2 | 441.3 | 726.0 | 1,331 | 44.1 | 149.5 | 73.7 | 296.7 | 11.4, 10.6, 15.4 | 6 |
| 4 | `c85598ed` | 94.0 | 204.3 | 277.5 | 503.7 | 32.2 | 88.4 | 256.0 | 470.8 | 11.4, 12.1, 15.4 | 7 |
| 5 | `ce8433c9` | 77.0 | 156.7 | 190.2 | 374.6 | 22.2 | 46.5 | 59.7 | 181.1 | 11.5, 12.2, 15.5 | 9 |
| 6 | `c85598ed` | 82.0 | 176.1 | 282.9 | 647.0 | 24.6 | 58.0 | 240.8 | 419.6 | 11.4, 12.1, 15.5 | 7 |

Each run measured 3.2 million calls, at 58,230 a second, and 912 subscriptions. *µs* is processor time for each player-second. *Waited* is how long the 32 cores together waited for the host's, in seconds.

| Run | Commit | Commits/s | Calls refused as overloaded | Reconnects | Mean commit time, each node | Gateway µs | Node µs | Largest gateway, MiB | Waited |
|---|---|--:|--:|--:|---|--:|--:|--:|--:|
| 1 | `ce8433c9` | 58,210 | 63 | 17,651 | 9.48, 9.27, 8.37 | 295 | 89 | 705 | 1.9 |
| 2 | `c85598ed` | 58,153 | 2,541 | 20,122 | 20.64, 20.43, 20.34 | 293 | 89 | 738 | 372.8 |
| 3 | `ce8433c9` | 58,063 | 7,765 | 18,681 | 23.32, 23.37, 23.21 | 289 | 86 | 689 | 545.9 |
| 4 | `c85598ed` | 58,201 | 202 | 16,256 | 18.03, 17.14, 17.68 | 295 | 89 | 707 | 369.9 |
| 5 | `ce8433c9` | 58,208 | 0 | 15,176 | 11.85, 10.90, 11.16 | 298 | 90 | 666 | 105.3 |
| 6 | `c85598ed` | 58,199 | 393 | 15,648 | 12.59, 12.41, 13.20 | 298 | 91 | 712 | 144.1 |

In run 3, 0.23% of calls failed, against a bound of 0.1%, and in run 2, 0.079%. Before time 0, a stream was reported stalled on a shard eight times in run 3, and once each in runs 1, 4 and 5.

## What they show

- **A new subscription is about 200 ms slower, and the host does not explain that.** The best new p50 is 241 ms, and the worst old one is 74, in the run that waited longest. The median p99 went from 181 to 471 ms, within its bound of 1,000.
  The subscriptions timed are the onlookers' renewed views of four zones, so these runs say nothing of a player's first view.
- **Two new steps [each waited for a round of the sweep](bugs/x-snapshot-waits-for-the-sweep.md).** Since `98f1a5f3`, a snapshot waits for a closing of its quiet zones ([ledger-1](bugs/ledger-1-new-subscription-starts-in-the-past.md)).
  Since `63cd8f73`, an idle mirror may be dropped sooner ([edges-1120](bugs/edges-1120-idle-mirrors-pile-up.md)).
- **The cost from call to view is unsettled.** The median p50 went from 77.0 to 94.0 ms, and the median p99 from 156.7 to 204.3 ms. The median ack p99 went from 46.5 to 88.4 ms. All lie inside the older commit's range.
  The six runs' view p50 is in the same order as their waiting, whose median was 370 s for the newer commit and 105 s for the older. Runs 5 and 6 waited most alike. There the fixes were 5 ms slower at p50 and 19 ms at p99, but that is one run each.
- **Bytes and processor time are level.** The medians went from 11.5 to 11.4 kbit/s for a country player, and from 90 to 89 µs for nodes. Gateways were at least 96% busy in every run, so more work there would show as latency, and not as processor time.
- **The largest gateway held about 3% more memory:** a median of 712 MiB, against 689.

## Under faults, against release 0.3

`f1fced16`, which has a few more fixes, was compared with release 0.3 (`ff2859ff`) by the same method, on another fresh machine. No run is left out.
These runs measure every fix since that release, exact cuts and the round trip included. The workload has 20,000 players over TLS on 20 server cores, and four faults.

```sh
target/release/zonedb-bench workloads/peak_faults.toml
```

**From call to view, the median p50 rose from 58.4 to 70.1 ms, and the median p99 from 576.5 to 883.2 ms.** No run broke a promise, and none met every bound.

| Run | Commit | View p50 | p99 | p99.9 | Slowest | Ack p50 | p99 | kbit/s, country and town | Bounds met of 13 |
|---|---|--:|--:|--:|--:|--:|--:|---|--:|
| 1 | `ff2859ff` | 64.7 | 684.0 | 2,271 | 3,217 | 14.2 | 256.0 | 13.4, 14.3 | 7 |
| 2 | `f1fced16` | 77.8 | 969.7 | 2,320 | 3,290 | 20.3 | 365.8 | 14.0, 14.9 | 5 |
| 3 | `ff2859ff` | 55.1 | 534.5 | 1,975 | 2,924 | 10.6 | 218.9 | 13.6, 14.7 | 7 |
| 4 | `f1fced16` | 70.1 | 705.0 | 2,079 | 2,969 | 17.1 | 249.2 | 14.3, 15.1 | 6 |
| 5 | `ff2859ff` | 58.4 | 576.5 | 2,157 | 3,085 | 11.6 | 204.3 | 13.5, 14.6 | 7 |
| 6 | `f1fced16` | 65.4 | 883.2 | 2,200 | 3,171 | 15.6 | 311.0 | 14.4, 15.4 | 6 |

| Run | Commit | Commits/s | Calls refused as overloaded | Reconnects | Edge µs | Gateway µs | Node µs | Waited |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | `ff2859ff` | 39,467 | 933 | 21,633 | 243 | 213 | 271 | 87.4 |
| 2 | `f1fced16` | 39,406 | 6,488 | 20,888 | 240 | 226 | 312 | 130.1 |
| 3 | `ff2859ff` | 39,476 | 376 | 21,358 | 243 | 214 | 267 | 3.5 |
| 4 | `f1fced16` | 39,461 | 1,496 | 21,600 | 243 | 231 | 318 | 23.2 |
| 5 | `ff2859ff` | 39,474 | 488 | 20,813 | 247 | 221 | 271 | 10.2 |
| 6 | `f1fced16` | 39,446 | 2,986 | 21,355 | 245 | 233 | 315 | 6.1 |

| Seconds | Figure | Bound | `ff2859ff`, runs 1, 3, 5 | `f1fced16`, runs 2, 4, 6 |
|---|---|--:|---|---|
| 5 to 14, before any fault | View p99 | 100 | 145, 168, 240 | 155, 183, 198 |
| 14 to 20, a writer loses power | Ack p99.9 | 400 | 246, 234, 239 | 255, 275, 320 |
| 14 to 20 | View p99.9 | 500 | 346, 287, 300 | 332, 350, 386 |
| 20 to 34 | View p99 | 150 | 149, 145, 145 | 163, 173, 169 |
| 34 to 40, a gateway loses power | View p99.9 | 800 | 1,348, 1,204, 1,172 | 2,138, 1,696, 1,824 |
| 40 to 54 | View p99 | 150 | 178, 200, 154 | 253, 220, 187 |
| 54 to 62, an edge loses power | Slowest resume | 2,000 | 3,202, 2,849, 3,154 | 3,247, 3,203, 3,117 |
| 54 to 62 | View p99 of those spared | 150 | 473, 401, 422 | 612, 368, 428 |
| 77 to 100, after a writer is wiped | View p99 | 150 | 183, 187, 178 | 231, 201, 190 |

- **Every new run was slower from call to view than every old one,** at p50 and at p99, even where it waited less for the host.
- **The loss of a gateway costs half as much again.** The median view p99.9 around it went from 1.2 to 1.8 s. The cause has not been traced. The slowest resume after the loss of an edge is as it was.
- **One more bound is missed.** The release met the bound for seconds 20 to 34 narrowly in every run, and the fixes miss it in every run.
- **Six times as many calls were refused** in the median run. In run 2, 0.17% of calls failed, against a bound of 0.1%.
- **Nodes use 16% more processor time, gateways 8% more, and a country player receives 6% more bytes.**
