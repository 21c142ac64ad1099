# The baseline

The first version that does the whole job: durable calls, moves, live queries across borders and resumes, on real
processes, checked by the bench. Nothing in it has been tuned. Later versions are measured against it, in
[docs/performance.md](../docs/performance.md).

It is commit `7b11c569bc1cb943118798cb5de524b61f675d53`, "Baseline: the whole job, untuned".

## How it was measured

On a virtual machine that ran nothing else: 32 cores of an AMD EPYC, 125 GiB, Linux 6.18, ext4 on a virtual disk that all
nodes share. Its host had other tenants. Each server had a core of its own, and the checker was on.

```sh
git checkout 7b11c56
cargo build --release --bin zonedb --bin zonedb-bench
target/release/zonedb-bench workloads/WORKLOAD.toml --scale SCALE
```

Each workload ran at three scales, **once each**: 0.1, a middle one, and then a higher or lower one as that passed or not.
These are all 18 runs. **None broke a promise**, and no call failed.

| Workload | Scale | Players | A server core | Commits/s | `view_ms` p50 | p99 | max | `ack_ms` p50 | p99 | max | Expectations met | Exit |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|
| world | 0.1 | 3,000 | 250 | 5,590 | 2.8 | 6.7 | 150 | 1.6 | 4.9 | 75 | 14 of 14 | 0 |
| | 0.5 | 15,000 | 1,250 | 28,706 | 21.8 | 60.6 | 461 | 6.8 | 15.6 | 343 | 14 of 14 | 0 |
| | 0.75 | 22,500 | 1,875 | 43,432 | 51.3 | 210.6 | 2,436 | 10.1 | 98.5 | 898 | **7 of 14** | **1** |
| borders | 0.1 | 1,020 | 73 | 2,049 | 2.5 | 5.2 | 621 | 1.3 | 2.3 | 618 | 8 of 8 | 0 |
| | 0.5 | 5,100 | 364 | 10,273 | 3.8 | 6.9 | 773 | 2.1 | 4.1 | 773 | 8 of 8 | 0 |
| | 1 | 10,200 | 729 | 20,536 | 18.6 | 65.9 | 854 | 5.0 | 9.9 | 797 | 8 of 8 | 0 |
| festival | 0.1 | 3,000 | 214 | 518 | 3.0 | 24,396 | 46,051 | 1.6 | 24,494 | 37,755 | 8 of 8 | 0 |
| | 0.25 | 7,501 | 536 | 1,301 | 3.8 | 28,443 | 50,133 | 1.7 | 28,180 | 42,961 | 8 of 8 | 0 |
| | 0.5 | 15,000 | 1,071 | 2,596 | 8.1 | 30,687 | 52,583 | 2.6 | 29,377 | 51,286 | 8 of 8 | 0 |
| raid | 0.1 | 3,000 | 250 | 503 | 5.0 | 120.1 | 55,093 | 2.3 | 4.0 | 10 | 6 of 6 | 0 |
| | 0.25 | 7,500 | 625 | 1,257 | 8.6 | 127.9 | 55,094 | 2.1 | 3.8 | 39 | 6 of 6 | 0 |
| | 0.5 | 15,000 | 1,250 | 2,521 | 15.2 | 123.5 | 55,156 | 2.5 | 4.5 | 53 | 6 of 6 | 0 |
| storm | 0.1 | 5,010 | 313 | 834 | 4.5 | 110.0 | 1,569 | 1.5 | 6.9 | 1,492 | 8 of 8 | 0 |
| | 0.25 | 12,525 | 783 | 2,092 | 13.0 | 304.9 | 1,636 | 2.8 | 20.6 | 1,551 | 8 of 8 | 0 |
| | 0.5 | 25,050 | 1,566 | 4,191 | 29.0 | 210.9 | 1,721 | 3.9 | 63.0 | 1,574 | 8 of 8 | 0 |
| one_zone | 0.1 | 300 | 38 | 6,021 | 2.2 | 3.6 | 7 | 1.3 | 2.0 | 5 | 4 of 4 | 0 |
| | 0.5 | 1,500 | 188 | 29,978 | 3.1 | 5.1 | 53 | 2.1 | 3.6 | 48 | 4 of 4 | 0 |
| | 1 | 3,000 | 375 | 60,032 | 6.2 | 58.5 | 242 | 4.4 | 23.9 | 146 | 4 of 4 | 0 |

The latencies are over all bots and the whole run, which is more than the bounds cover. The festival's and the raid's
include the bots on links of 16 kbit/s that stall, and those of borders and the storm include the failovers. The figures for
the bounded groups and windows were not kept where they passed. The storm's slowest resume took 1,595, 1,716 and 1,766 ms,
against a bound of 3,000. The raid had 14, 44 and 74 resnapshots, none of them a raider's.

World at 0.75 missed: `view_ms` p50 51.3 (bound 50), p99 210.6 (100), p99.9 810 (250), the town's p99 188.9 (100), crossings'
200.8 (150), gifts' 200.2 (150), and `ack_ms` p99 98.5 (50). During the three runs of world the machine's cores waited 142 s
in all for the host's, against at most 9 s for any other workload, so these three may be worse than a calmer host would give.

## The largest scale that meets the latency bounds

| Workload | Met at | Missed at | Cores busy where it was met: nodes, gateways, bots | Largest node, gateway (MiB) |
|---|--:|--:|---|---|
| world | 0.5 | 0.75 | 2.69 of 4, 7.92 of 8, 6.77 | 674, 917 |
| borders | 1 | not tried higher | 6.60 of 8, 5.96 of 6, 4.43 | 380, 526 |
| festival | 0.5 | not tried higher | 1.54 of 3, 9.15 of 11, 5.78 | 139, 108 |
| raid | 0.5 | not tried higher | 1.33 of 3, 7.75 of 9, 8.89 | 68, 53 |
| storm | 0.5 | not tried higher | 1.98 of 4, 11.11 of 12, 6.40 | 139, 128 |
| one_zone | 1 | not tried higher | 1.84 of 3, 4.80 of 5, 3.52 | 284, 639 |

This is coarse. World's limit is known to a quarter of full scale, which is 1,250 to 1,875 players a server core. For the
festival, the raid and the storm the scales were chosen too low, on a wrong guess that they would fail near 0.25, so 0.5 is
only a floor.

So those three were run higher later, once each, on a second 32-core machine of the same kind that was nearly idle. None broke a promise.

| Workload | Scale | Exit | Against the bounds |
|---|--:|--:|---|
| festival | 0.75 | 0 | The crowd's `view_ms` p99 53 (150), `ack_ms` p99 10.5 (50) |
| | **1** | 0 | 111 and 15.2 |
| raid | **0.75** | 0 | The raiders' `view_ms` p99 72 (150), `ack_ms` p99 50 (100) |
| | 1 | 1 | 158 and 122: both missed |
| storm | 0.75 | 1 | The slowest resume took 3,402 ms (3,000). The rest were met, so its largest scale is still **0.5** |

## Past its limit

- World at full scale with `duration` cut to 20 s, on a quiet 32-core machine: `view_ms` p99 of 4,211, 153 and 146 ms in three runs.
- World at full scale and full length, on a 32-core machine that was busy with other work: it collapsed. Clients timed out and
  gateways thought themselves cut off. **That run broke L1 and S5**, by not converging within 5 s of the last call.
