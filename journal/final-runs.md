# The final runs

These were the runs behind [docs/performance.md](../docs/performance.md) in release 0.3, with the worse ones too. [Earlier figures](earlier-figures.md) has those of older commits.
They are from fresh virtual machines of 32 AMD EPYC cores, with the checker on. Times are in milliseconds.
*Waited* is how long the 32 cores together waited for the host's, in seconds. *µs* is processor time for each player-second.

## Against the last release and the baseline

`d9ae5b76` was built by `packaging/optimize`, and the others by `cargo build --release`. Each ran under its own `zonedb-bench`, in this order.
The baseline has no `--gateways`, so it ran a copy of its `world.toml` with `gateways = 9`. No run broke a promise.

| Workload | Commit | Waited | Bounds | View p50 | p99 | p99.9 | Ack p99 | Frames/s | Failed | kbit/s | µs |
|---|---|--:|---|--:|--:|--:|--:|--:|--:|--:|---|
| `faults` | `d9ae5b76` | 36 | 8 of 8 | 40.5 | 76.9 | 1,146 | 9.3 | 108k | 0 | 7.6 | gateway 413, node 561 |
| `world --gateways 9` | `d9ae5b76` | 9 | 13 of 14 | 49.0 | 100.5 | 125 | 21.8 | 389k | 0 | 10.9 | gateway 294, node 79 |
| | `23e19fe7` | 1 | 11 | 53.7 | 130.3 | 246 | 25.1 | 369k | 0 | 27.4 | |
| | `7b11c56` | 1 | 10 | 48.1 | 134.5 | 393 | 28.8 | 406k | 0 | 24.2 | |
| | `d9ae5b76` | 1 | 14 | 45.6 | 93.2 | 121 | 18.6 | 405k | 0 | 10.9 | gateway 285, node 76 |
| | `23e19fe7` | 2 | 10 | 54.7 | 134.5 | 192 | 31.0 | 364k | 0 | 27.2 | |
| | `7b11c56` | 27 | 7 | 81.3 | 513.8 | 786 | 69.6 | 248k | 0 | 21.9 | |
| | `d9ae5b76` | 8 | 7 | 77.2 | 278.5 | 507 | 53.6 | 269k | 0.07% | 10.8 | gateway 297, node 91 |
| | `23e19fe7` | 8 | 6 | 152.2 | 1,626 | 5,014 | 575.0 | 172k | 3.6% | 21.9 | |
| | `7b11c56` | 3 | 7 | 99.8 | 618.0 | 1,134 | 257.5 | 202k | 0 | 21.4 | |
| `capacity --edges 5 --scale 0.42` | `d9ae5b76` | 5 | 10 of 15 | 61.6 | 145.0 | 184 | 49.4 | 248k | 0 | 9.1 | edge 228, gateway 165, node 127 |

From the baseline's second run on, all three commits sent a third to a half fewer frames, so the host had become slower. *Waited* hardly shows that.
The second round therefore flatters the new code against the baseline, and the `capacity` run probably fell in the slow time too.
In `faults`, the slowest view took 2,021, the slowest acknowledgement through nodes' faults 696, and the spared zones' p99 was 75.

## Single runs of `4175695d`

These are of a plain build. None broke a promise.

| Workload | Bounds | Figures |
|---|---|---|
| `three_armies` | 3 of 20 | 23.5% refused. View p99 1.3 to 7.8 s (bystanders 1,337, before the march 2,009), slowest 13 s. Ack p99 385. 168k frames/s. µs: gateway 237, node 96 |
| `action` | 4 of 14 | 26.7% refused. 152k commits/s, 29k frames/s. View p50 239, p99 520, and 848 after the fault. µs: edge 349, gateway 299, node 458 |
| `storm_tls` | 6 of 9 | Slowest resume 9.0 s. View p99 196 in seconds 18 to 27, p99.9 1,035 in 47 to 53. µs: edge 114, gateway 71 |
| `world` | Not all | View p50 58.5, p99 165. 314k frames/s. µs: gateway 264 (saturated), node 108 |
| `storm` | All but one | Slowest resume 3,191 |
| `festival` | All | |
| `grey_faults` | 19 of 19 | |
| `peak_faults` | 7 of 13 | View p99 239 before any fault |
| `internet` | 6 of 10 | View p99 234, on a busy host |
| `login_wave` | 4 of 9 | Players' view p99 521. Subscribe p99 7.5 s. µs: gateway 299 |
| `hot_zone` | 5 of 9 | 86k commits/s in seconds 10 to 20, and 67k in 22 to 34. µs: gateway 910, node 388 |
| `capacity --scale 0.45` | Not all | View p50 82, p99 324. µs: edge 179, gateway 92 (both saturated), node 114 |

## Trials in between

Each is one run of a build with switches that were not kept.

| Code | Workload | Figures |
|---|---|---|
| `07b0064c` | `capacity`, 24 s, `--gateways 8 --edges 4 --scale 0.6` | Subscribe p99 169, from 4 to 7 s. View p50 83, p99 195. 252k frames/s, edges saturated |
| with 500 µs pauses on links and a 1.5 ms share | The same | View p50 78, p99 188. 269k frames/s. Ack p50 3.4 higher |
| with the pauses | `capacity`, 24 s, `--edges 5 --scale 0.5` | View p50 62, p99 127 |
| `07b0064c` | `world --gateways 9`, 24 s | View p99 116 and 112, and 113 with the switches |
| `5407328e` | `three_armies` | 3 of 20, 32% failed, marshals' p99 12 s, slowest 36 s. Waited 85 |
| with a stale cost never counted as cheap | The same | 33% failed, 21 s. Waited 195 |
| with costs counted in floods | The same | **Broke a promise.** 27.5% failed. Waited 3 |
| `5407328e` | `hot_zone`, 16 s | 99.5k commits/s, with the writer 100% busy and gateways 80%. 132.8k with longer shares for frames, which may be noise |
