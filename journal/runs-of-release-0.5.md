# The runs of release 0.5 on one machine

These are all the runs behind [the page on performance](../docs/performance.md). **None broke a promise, and only `quiet.toml` met all its bounds.**

They ran in one sitting on a virtual machine of 32 AMD EPYC cores, with the checker on and no warm-up run. Each commit ran under its own bench. `b3fac761` is release 0.4, in a plain build.
*Plain* and *shipped* are builds of `2ddc557b`, the latter by `packaging/optimize`. Later commits were not measured.
Each of three rounds ran the release's `world` and `capacity`, then the new commit's three runs, and then as many other workloads as there was time for. `hot_zone.toml` did not fit.

Times are in milliseconds. *Stolen* is the processor seconds that the host withheld, of about 3,000 in a run of `world`. The host was starved for three runs of the last round, from the shipped build's `world` on.

## `world.toml --gateways 9`, by turns

No run had a reset.

| Build | View p50 | p99 | p99.9 | Ack p50 | p99 | Failed | Frames a second | µs a player-second: gateway, node | kbit/s | Bounds met, of 14 | Stolen |
|---|--:|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|
| `b3fac761` | 67 | 153 | 194 | 19.7 | 42 | 0 | 345,793 | 296, 90 | 11.7 | 9 | 2 |
| Plain | 58 | 122 | 149 | 17.4 | 39 | 0 | 400,006 | 264, 87 | 12.0 | 11 | 0 |
| Shipped | 52 | 101 | 126 | 12.6 | 24 | 0 | 413,363 | 247, 81 | 12.1 | 11 | 0 |
| `b3fac761` | 74 | 183 | 455 | 21 | 81 | 0.12% | 320,404 | 297, 91 | 11.6 | 6 | 4 |
| Plain | 60 | 134 | 167 | 18.8 | 40 | 0 | 391,430 | 270, 89 | 12.0 | 11 | 1 |
| Shipped | 53 | 109 | 136 | 13.0 | 26 | 0 | 408,454 | 246, 81 | 12.1 | 11 | 0 |
| `b3fac761` | 81 | 255 | 541 | 24 | 97 | 0.15% | 295,267 | 298, 92 | 11.6 | 6 | 1 |
| Plain | 59 | 128 | 177 | 18.0 | 41 | 0 | 396,979 | 267, 88 | 12.0 | 10 | 0 |
| Shipped | 81 | 814 | 1,300 | 22 | 393 | 0.26% | 303,608 | 256, 81 | 11.6 | 6 | 372 |

**The code's gain is that between the plain builds:** a median p99 of 128 against 183, with every run below the release's best. Gateways make 16 to 34% more frames in about a tenth less time.
The median acknowledgement, which [had been worse](runs-after-the-scale-work.md) than the release's, is now better in every pair.

The optimized build took a further 17 and 19% off the p99 in the two undisturbed rounds. It then misses the median of 50, the p99 of 100, and the town's p99, which was 103 and 125.

## `capacity.toml --scale 0.75 --gateways 8 --edges 5`, by turns

The new commit ran only in its shipped build, so these runs cannot separate the code from the build. No run had a reset.

| Build | View p50 | p99 | p99.9 | Ack p50 | p99 | Failed | Frames a second | µs: edge, gateway, node | kbit/s | Bounds met, of 15 | Stolen |
|---|--:|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|
| `b3fac761` | 210 | 924 | 1,261 | 21 | 50 | 0.97% | 99,064 | 112, 83, 100 | 9.6 | 7 | 1 |
| Shipped | 80 | 177 | 223 | 18.3 | 33 | 0 | 338,529 | 134, 73, 90 | 11.7 | 10 | 0 |
| `b3fac761` | 143 | 647 | 945 | 17.7 | 38 | 0.2% | 155,865 | 116, 83, 97 | 10.1 | 8 | 0 |
| Shipped | 90 | 204 | 257 | 21 | 38 | 0 | 296,562 | 134, 77, 93 | 11.3 | 9 | 1 |
| `b3fac761` | 146 | 713 | 891 | 17.7 | 44 | 0.25% | 149,180 | 115, 83, 97 | 10.0 | 8 | 0 |
| Shipped | 241 | 690 | 915 | 72 | 245 | 0.28% | 121,864 | 123, 78, 87 | 9.9 | 7 | 770 |

In the undisturbed runs edges were 96% busy, gateways 88 and 92%, and nodes 81 and 84%. No other split of the cores was tried.
A gateway costs 73 and 77 µs at 9.4 and 8.2 frames a second for each player. The target is 55 at 13.

## The other workloads, on the shipped build alone

| Workload | Round | View p50 | p99 | p99.9 | Ack p50 | p99 | Failed | Resets | Slowest resume | Frames a second | µs: edge, gateway, node | Bounds met | Stolen |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|---|--:|
| `three_armies` | 1 | 85 | 7,492 | 16,212 | 15.4 | 340 | 17.4% | 13,039 | | 266,689 | none, 228, 91 | 2 of 20 | 0 |
| `storm_tls` | 1 | 64 | 2,370 | 3,658 | 11.8 | 1,777 | 0.0004% | 0 | 4,792 | 547,792 | 160, 56, 29 | 7 of 9 | 0 |
| `action` | 2 | 92 | 2,150 | 4,506 | 88 | 381 | 9.6% | 491 | | 172,014 | 411, 295, 429 | 3 of 14 | 1 |
| `login_wave` | 2 | 66 | 21,332 | 23,233 | 15.2 | 20,562 | 0.0002% | 0 | 24,453 | 274,328 | none, 260, 79 | 5 of 9 | 1 |
| `peak_faults` | 3 | 108 | 833 | 2,357 | 48 | 382 | 0.024% | 0 | 3,299 | 211,061 | 231, 143, 183 | 5 of 13 | 851 |
| `quiet` | 1 | 4.1 | 7.2 | 9.2 | 2.3 | 3.7 | 0 | 0 | | 70,411 | none, 1,667, 1,726 | 5 of 5 | 0 |
| `quiet` | 2 | 4.3 | 7.9 | 10.9 | 2.5 | 4.3 | 0 | 0 | | 70,343 | none, 1,813, 1,767 | 5 of 5 | 0 |
| `quiet` | 3 | 5.2 | 9.5 | 12.8 | 3.1 | 5.3 | 0 | 0 | | 69,644 | none, 1,976, 1,846 | 5 of 5 | 0 |
| `quiet --scale 0.1` | 2 | 3.7 | 7.4 | 14.5 | 1.8 | 2.7 | 0 | 0 | | 971 | none, 2,490, 4,434 | 4 of 5 | 0 |
| `quiet --scale 0.1` | 3 | 4.7 | 9.0 | 12.2 | 2.6 | 3.8 | 0 | 0 | | 969 | none, 3,873, 6,182 | 4 of 5 | 0 |

- **`three_armies`** kept every promise in this one run. Plain builds of nearly the same code [broke S5 in two runs of three](marching-armies.md), so that bug stays open. The valley, which has no part in the march, had a p99 of 1,408.
- **`storm_tls`** missed the slowest resume, and the p99 between its storms, which was 165. Its p99.9 at the gateway's loss was 733.
- **`action`** had a p99 of 1,095 in the field and 3,287 in the battle before its fault.
- **`login_wave`** had a p99 of 94 among those who were playing before the wave, and 163 during it. **Newcomers waited 24 s for their first result at p99,** and their view p99 from second 24 on was 16.7 s.
  We suspect [the queue of logins](queue-of-logins.md), but did not trace it or run the release beside it. Over the whole run gateways used only 7.8 of their 10 cores.
- **`peak_faults`** lost 17% of its processor time to the host, so this run says little. Its p99 before any fault was 235.
- **`quiet --scale 0.1`** missed only its 2,900 commits. Both runs made 2,770, and no call failed.
