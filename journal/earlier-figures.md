# Figures of earlier commits

Most of this entry was the page on performance up to `4175695d`. [The last section](#from-release-03-to-00b8fe23) has its later figures. [The manual](../docs/performance.md) has the current ones.

`world.toml`, the main job, is 2,500 players a core. **The build of `packaging/optimize` meets its bounds on a quiet host,** with gateways that are 93% busy. A plain release build misses them.
A player receives 40% of the bytes that `23e19fe7` sent. The target of 4,000 players a core over TLS is missed.

## Current results

These are from 32-core virtual machines, with the checker on. Times are in milliseconds, and *waited* is [explained below](#how-it-was-measured).
[The journal](edge-measurements.md) has the runs with their commits, and [a later entry](gateway-regression.md) has more. On starved hosts, three workloads have fallen so far behind that they broke L1.

| `world.toml --gateways 9`, alternately | Waited, s | View p50 | View p99 | Ack p99 | Country, kbit/s |
|---|---|---|---|---|---|
| *Bound* | | *50* | *100* | *50* | *64* |
| `55c4e469`, optimized | 1 | 45, 44, 44 | 89, 84, 84 | 18, 17, 16 | 10.9 |
| `142f0ca9`, plain | 1 to 3 | 52, 49, 48 | 120, 104, 101 | 30, 24, 23 | 10.9 |
| `891630f0`, plain, in another pair | 1 to 6 | 53, 51, 48 | 120, 109, 104 | 31, 26, 23 | 10.9 |
| `b9551da5`, plain, in that pair | 1 to 4 | 72, 86, 67 | 192, 335, 189 | 26, 31, 23 | 24 |

None of these runs broke a promise. `capacity.toml`, over TLS and through edges, has a p99 of 174 to 209 at only 2,400 players a core, optimized. [The journal](capacity-runs.md) has those runs.
`three_armies.toml` and `storm_tls.toml` [overload their gateways](../README.md#known-issues), and broke L1 and S5 when they were last run.

The other figures on this page are of older code. Of the following, each row is one run.

| Workload and options | Waited, s | Exit | Result |
|---|--:|--:|---|
| `faults.toml --tls --gateways 9 --edges 4` | 27 | 0 | View p99 69, slowest view 730, no reconnects |
| `festival.toml --tls --edges 7` | 17 | 0 | No reconnects |
| `raid.toml --tls` | 50 | 0 | No reconnects |
| `raid.toml --tls --edges 6` | 207 | 1 | Raiders' p99 215, against 150. An earlier run exited 0 |

## What is missed

| Workload and options | Waited, s | Figure | Bound |
|---|--:|---|---|
| `world.toml`, with its own 8 gateways | 25 | View p50 64, p99 151 | 50, 100 |
| `world.toml --gateways 9 --edges 5` | 1 | View p50 62, p99 134 | 50, 100 |
| `world.toml --tls --machines 10 --gateways 7` | 117 | View p50 154, p99 725 | 50, 100 |
| `internet.toml` | 8 | View p50 136, p99 216, p99.9 257, with no reconnects | 115, 170, 220 |
| `storm.toml --tls --gateways 13 --edges 8` | up to 53 | Slowest resume 12,296. One bound [cannot have a sample](edge-measurements.md#what-stands-in-the-way) behind edges | 3,000 |
| `peak_faults.toml` | 2 | View p99 313 before any fault, and slowest resume 3,230. It met 7 of 13 bounds | 100, 2,000 |
| `login_wave.toml` | 1 | Players' view p99 699 during the wave. It met 4 of 9 bounds | 150 |
| `hot_zone.toml` | | See [floods](floods.md#still-missed) | |
| `ten_minutes.toml`, which has never exited 0 | | View p99 113 to 155, before edges | 100 |
| `overload.toml` on a busy host, once the flood is over | | View p99 116 and 163, and 52 and 70 for acknowledgements, before edges | 100, 50 |
| `world.toml --backup`, at a small scale on a busy host | | View p99 119 to 608, and [60 to 691 without it](backup.md#measurements) | 100 |
| Many machines | | See [scale](../docs/scale.md) | |

The limit is the CPU of gateways and edges, of which about half goes on [socket writes](#where-a-player-second-goes). In a wave of logins it is TLS handshakes.
Not measured: any machine that is not virtual. **All the figures from here on are of `1f32755` or older code,** without edges or TLS.

## How it was measured

Figures are from virtual machines that ran nothing else: 32 cores of an AMD EPYC, 125 GiB, and one virtual disk for all nodes.
Each server had a core of its own, with three replicas synced and the checker on. No run broke a promise. Workloads were unchanged, but for the options named.
Times are in milliseconds. See [benchmarking](../testing/bench/README.md) for what they mean.

The hosts had other tenants. *Waited* is how long the 32 cores together waited for the host's during a run. *Memory* is what a separate
program took for each dependent read in 128 MiB meanwhile: about 290 ns while the host was quiet, and 430 to 600 while it was busy.

```sh
git checkout COMMIT && cargo build --release --bin zonedb --bin zonedb-bench
target/release/zonedb-bench workloads/world.toml --gateways 9 --report world.json
scripts/figures.py draw    # the plots, from performance.csv
```

The bench first [touches the machine's memory](cold-memory.md). Without that, a fresh virtual machine's first run is 10 to 15 ms slower.

[performance.csv](reports/performance.csv) has these runs and those of older commits, with memory, disk and cores. Its latencies are of all bots and the whole run, bad links and faults included.
[bounds.csv](reports/bounds.csv) has the command and every bound of the newest 45, in order. All are from machine C. The newest commit, `547f7fa`, differs from `077a67e` only in [how a mirror's index grows](gateway-cache.md#the-last-queue-that-doubled).

## The main job

`world.toml --gateways 9`: 30,000 players and 58,200 commits a second on 12 server cores.

![The p99 from call to view in world.toml, at the baseline and since 796c3e2](reports/world-runs.svg)

| Machine | Commit | View p50 | p99 | Ack p99 | Waited, s | Memory, ns | Exit |
|---|---|---|---|---|---|---|---|
| | *Bound* | *50* | *100* | *50* | | | |
| A, by turns | `796c3e2` | 49, 43, 40 | 100.1, 92, 85 | 24, 19, 16 | 126, 14, 4 | | 1, 0, 0 |
| | [baseline](baseline.md) `7b11c56` | 66, 63, 56 | 236, 175, 181 | 37, 33, 41 | 26, 17, 3 | | 1, 1, 1 |
| B | `704beff` | 39, 39, 38 | 84, 84, 85 | 15, 17, 16 | 9, 3, 3 | | 0, 0, 0 |
| C, busy | `32f785b` | 58 | 151 | 52 | | | 1 |
| C, quiet | `2c19b59` | 28, 28, 28 | 62, 61, 61 | 20, 21, 22 | 0, 0, 0 | | 0, 0, 0 |
| C, quiet and then busy | `077a67e` | 25, 49, 50 | 52, 115, 120 | 16, 39, 55 | 0, 12, 17 | 292, 467, 480 | 0, 1, 1 |
| C, busy, by turns | baseline | 117, 125, 137 | 557, 717, 1,270 | 245, 628, 933 | 46, 44, 95 | 507, 498, 497 | 1, 1, 1 |
| | `077a67e` | 52, 54, 55 | 128, 143, 142 | 51, 86, 81 | 32, 77, 52 | 489, 496, 503 | 1, 1, 1 |
| C, busy | `547f7fa` | 53, 51, 49 | 119, 111, 115 | 42, 36, 49 | 6, 10, 4 | 482, 483, 476 | 1, 1, 1 |

Against the baseline the median p99 fell from 181 to 92 on machine A, and from 717 to 142 on a busy C. A gateway's memory fell from 1,340 to 590 MiB, and a node's rose from 1,070 to 1,210.
**Only runs made by turns can be compared:** the same binaries gave 52 and, a minute later, 115. On hosts that were busier still, [shorter trials](cold-memory.md) had a p99 of 0.5 to 2 s.

Gateways are the limit. They are always busy, and sent 731,000 frames a second in the quiet run, against 402,000 in the next.

## The other workloads

On a busy host, three times running at `077a67e`, and then again at `547f7fa`. All exited 0 but the one in bold.

| Workload | Load | Figure (bound) | `077a67e` | `547f7fa` |
|---|---|---|---|---|
| `borders.toml` | 2,000 zones, over 2,000 crossings/s | Crossings' view p99 (150) | 61, 60, 66 | 53 |
| `festival.toml` | 30,000 in one zone | The crowd's view p99 (150) | 57, 56, 57 | 55 |
| `raid.toml` | 5,000 commits/s to 30,000 streams | Raiders' view p99 (150) | 58, 60, 57 | 54 |
| `storm.toml --gateways 13` | 50,000 resumes over a failover | Slowest resume (3,000), with no snapshot | 1,136, 1,180, 1,112 | 1,130 |
| | and a gateway's death | The same | 1,684, 1,686, 1,703 | 1,715 |
| `one_zone.toml` | 60,032 commits/s, one writer | View p99 (100) | 63, 44, 54 | 29, 27, 31 |
| | | Ack p99 (50) | **54**, 35, 45 | 22, 21, 24 |

## Latency against load

`world.toml --gateways 9 --scale S`, once each. The plot is of the busy host.

![Latency against load](reports/load.svg)

| Scale | 0.1 | 0.5 | 1 | 1.15 | 1.25 | 1.5 |
|---|--:|--:|--:|--:|--:|--:|
| Players a core | 250 | 1,250 | 2,500 | 2,875 | 3,125 | 3,750 |
| View p99: `704beff` on B | 7.0 | 30 | 84, 84, 85 | 103 | | 178 |
| `077a67e` on a busy C | 9.7 | 44 | 128, 143, 142 | | 200 | 759 |

The target at a tenth of the load is 20. At 1.5 on the busy host, 0.8% of the calls failed.

## Past the limit

`overload.toml --gateways 9` is the same world with eight times the calls from 15 s to 35 s. The plot is of `077a67e` on the busy host.

![Calls, latency and memory through a flood](reports/overload.svg)

Three calls in four were refused, and about 119,000 a second were committed, with a p99 of 1 to 3 s. No server passed 1,439 MiB. The median was back within
four seconds, and no call failed from 45 s on. But it **exited 1**, as it did at `547f7fa`: the p99 from then on was 116 and 163, since that host misses the bound with no flood too.
On quieter hosts it exited 0, at `796c3e2` (1,494 MiB) and at `2c19b59` (1,910 MiB, and a p99 of 2.9 s over the whole run). Earlier code [did much worse](overload.md#the-second-collapse).

## Ten minutes

`ten_minutes.toml --gateways 9` on machine C. **All four runs exited 1.** Earlier code [stalled at 600 s and stopped purging its disk](ten-minutes.md). These did neither.

| Commit | View p50 | p99 | A node's memory, after a minute | Its disk | Waited, s | Latency over time |
|---|--:|--:|---|---|--:|---|
| `f76259d` | 37 | 155 | 1.3 to 1.4 GiB | 0.7 to 1.2 GiB | 130 | Level for 530 s, and then the median rose from 35 to 90 |
| `5fa0b84` | 46 | 113 | 1.2 to 1.3 | 0.7 to 1.5 | 3 | Level, on a host that was slow throughout |
| `2c19b59` | 32 | 141 | 1.3 to 1.4 | 0.7 to 1.6 | 93 | A hump from 220 s to 360 s, while the host was busy. The last minute's p99 was 74 |
| `077a67e` | 58 | 132 | 1.2 | up to 1.2 | 373 | Below. Level, on a host that was busy throughout. The last minute's p99 was 131 |

![Latency, memory and disk over ten minutes](reports/ten-minutes.svg)

An idle connection takes 2.3 KiB of a gateway's memory, against a target of 32. That is at `547f7fa`, by `scripts/idle-connections.py PORT PID` against `ZONEDB_STEER=off zonedb dev`.

## A writer and its watchers

At `077a67e`, once each, with the same 5,000 calls a second in one zone.

| Workload | The writer's core | From taking a call to its commit, mean |
|---|--:|--:|
| `watched_by_300.toml` | 43% | 1.88 |
| `watched_by_30000.toml` | 35% | 1.77 |

## Where a player-second goes

At `547f7fa`, on the busy host, a player costs 297 µs a second in gateways and 82 in nodes, and is sent 13 frames. A gateway
[sends frames as often as it can](frames.md), so its cost is the whole core, not the least that would do.
The shares are from `perf record -g` over all nine gateways, for ten seconds of one more run, with frame pointers. Its p99 was 117.

| Socket writes | Making frames | Mirroring | Reads | The rest |
|--:|--:|--:|--:|--:|
| 56% | 22% | 9% | 2% | 11% |

There a write cost 12 µs in a gateway. It has cost [10.2 in a loop that does nothing else](gateway-cache.md), and no way that we tried makes it cheaper.
So the bare writes would be about half of a gateway.

## Under faults

`faults.toml` at `547f7fa`, once, on the busy host: 8,000 players, 15,900 commits a second, ten faults. It exited 0.

| | Slowest ack through nodes' faults | Spared zones' view p99: power loss | Pause | Slowest view | View p99 at the end |
|---|--:|--:|--:|--:|--:|
| *Bound* | *3,000* | *150* | *150* | *5,000* | *150* |
| Measured | 662 | 31.2 | 28.4 | 3,381 | 28.7 |

## From release 0.3 to `00b8fe23`

The runs are in [the final runs of release 0.3](final-runs.md) and in [those after the work on scale](runs-after-the-scale-work.md).
Times are in milliseconds, with one figure for each run. *View* is from a call to a watcher's frame, and *ack* to its answer. Only `three_armies` broke promises.

| Workload and options | Commit and build | View p50 | View p99 | Ack p99 | kbit/s | Bounds met |
|---|---|---|---|---|---|---|
| `world --gateways 9` | `bb7c4e55` plain | 84, 121, 64 | 197, 560, 133 | 87, 497, 60 | 12.0, 11.7, 12.1 | 7, 6, 9 of 14 |
| Release 0.4, by turns | `b3fac761` plain | 81, 80, 72 | 207, 226, 183 | 68, 77, 66 | 11.6, 11.6, 11.7 | 7, 7, 7 of 14 |
| `capacity --scale 0.75 --gateways 8 --edges 5` | `bb7c4e55` plain | 131, 144, 111 | 617, 376, 290 | 108, 75, 59 | 10.8, 10.6, 11.1 | 7, 8, 8 of 15 |
| Release 0.4, by turns | `b3fac761` plain | 162, 224, 194 | 853, 1,012, 1,404 | 51, 64, 285 | 9.9, 9.6, 9.5 | 7, 7, 7 of 15 |
| `three_armies` | `00b8fe23` plain | 210, 118, 133 | Unfinished, 11,305, unfinished | 3,500, 916, 3,402 | | 2, 2, 2 of 20 |
| Release 0.4, by turns | `b3fac761` plain | 671, 218, 295 | 11,583, 4,403, 3,877 | 5,693, 358, 352 | | 2, 2, 2 of 20 |
| `storm_tls` | `00b8fe23` plain | 92, 89, 98 | 166, 178, 182 in seconds 18 to 27 | 2,380, 1,911, 2,384 | | 4, 5, 4 of 9 |
| `peak_faults` | `00b8fe23` plain | 71, 64 | 538, 458 | 286, 262 | 14.6, 14.8 | 6, 7 of 13 |
| `world --gateways 9` | `d9ae5b76` optimized | 49, 46, 77 | 101, 93, 279 | 22, 19, 54 | 10.9, 10.9, 10.8 | 13, 14, 7 of 14 |
| Release 0.2, by turns | `23e19fe7` plain | 54, 55, 152 | 130, 135, 1,626 | 25, 31, 575 | 27, 27, 22 | 11, 10, 6 of 14 |
| The baseline, by turns | `7b11c56` plain | 48, 81, 100 | 135, 514, 618 | 29, 70, 258 | 24, 22, 21 | 10, 7, 7 of 14 |
| `quiet`: 1,000 players on 8 cores | `8d524b7d` plain | 5.2, 4.9, 5.0 | 9.1, 8.4, 8.5 | 5.0, 4.7, 4.8 | 16.6 | All on time |
| `quiet --scale 0.1` | `8d524b7d` plain | 4.5, 4.3, 4.3 | 9.1, 8.6, 8.4 | 4.0, 3.7, 3.7 | 4.6 | All on time |
| `sparse`: 10,000 players in 2,000 zones on 12 cores | `8d524b7d` plain | 47, 41, 37 | 97, 81, 78 | 40, 30, 30 | 2.1 | 6 of 6 |
| `rooms`: 10,000 players in 2,000 rooms, on a busy machine | `9ef80d1c` tuning | 48 | 93 (slowest 434) | 20 | | 5 of 5 |
| `rooms_outside`: the same calls in the open world, with twice the views | `9ef80d1c` tuning | 60 | 136 (slowest 336) | 34 | | 5 of 5 |
| `faults` | `d9ae5b76` optimized | 41 | 77 (slowest 2,021) | 9 | 7.6 | 8 of 8 |
| `capacity --edges 5 --scale 0.42` | `d9ae5b76` optimized | 62 | 145 | 49 | 9.1 | 10 of 15 |
| `world`, with its own 8 gateways | `4175695d` plain | 59 | 165 | | | Not all |
| `festival`, `grey_faults` | `4175695d` plain | | | | | All |
| `storm` | `4175695d` plain | | | | | All but one |
| `internet` | `4175695d` plain | | 234 | | | 6 of 10 |
| `login_wave` | `4175695d` plain | | 521 for those playing | | | 4 of 9 |
| `hot_zone` | `4175695d` plain | | | | | 5 of 9 |
| `action` | `4175695d` plain | 239 | 520 | | | 4 of 14 |

### What was missed then

- **`world`** has met its bounds only in one run of three of release 0.3's optimized build, with a ninth gateway.
- **`capacity`** asks for 4,000 players a core over TLS. It misses its latency bounds at 1,680. At 3,000, gateways and edges are both full.
- **`action`** (20 moves a second) and **`three_armies`** (marching crowds) are overloads: a quarter to a third of their calls are refused. `three_armies` also broke L1 in all three runs and S5 in two, since clients never caught up. Release 0.4 broke a promise in two of three.
- **`sparse`** needs gateways with room for a short tick. With four of its 12 cores as gateways, the p99 is [about 170 ms](sparse-worlds.md).
- **`hot_zone`** commits 86,000 calls a second in one zone, of 145,000.
- **`storm`** and **`storm_tls`** resume their slowest client in 3.2 s and in 15 to 25 s, against 3. The latter also takes 12,000 to 29,000 new snapshots, where none is allowed.
- **`internet`** and **`login_wave`** miss view p99 bounds of 170 and 150.
- **`peak_faults`** has a view p99 of 262 to 322 ms before any fault, against 100. When an edge fails, its slowest client resumes in 2.6 to 2.7 s, against 2.
- **`ten_minutes`** has never met its bounds. It, `raid` and `borders` have only [older figures](#the-other-workloads).

### Distance from the floor

These are µs of processor time for each player-second, in the `capacity` run at `d9ae5b76`. The floors are from a 2.1 GHz Xeon, so the ratios are rough.

| Part | Measured | Budget for 4,000 a core | Floor | Distance |
|---|--:|--:|---|---|
| Edge | 228 | 146 | 131: TLS over TCP at a 60 ms tick | 1.7 times |
| Gateway | 165 | 42 | 8.5 for mirrors and frames, the rest unmeasured | 3.9 times its budget |
| Nodes, three replicas | 127 | 62 | 21, estimated | 6 times |

At `d9ae5b76`, 100,000 players' egress was priced at $20,600 a month, and at `23e19fe7` at $45,700.

## Release 0.5

All figures are of the shipped build of `2ddc557b`, which is optimized with a profile. Times are in milliseconds, with one figure for each run. *View* is from a call to a watcher's frame, and *ack* to its answer.
No run broke a promise. A dagger (†) marks a run in which the host withheld 11 to 24% of all processor time. In the others it withheld under 1%.

| Workload and options | Players | Server cores | View p50 | View p99 | Ack p99 | Calls that failed, % | kbit/s a player | Bounds met |
|---|---|--:|---|---|---|---|---|---|
| `world --gateways 9` | 30,000 | 12 | 52, 53, 81† | **101, 109, 814†** | 24, 26, 393† | 0, 0, 0.26† | 12.1, 12.1, 11.6† | 11, 11, 6† of 14 |
| `capacity --scale 0.75 --gateways 8 --edges 5` | 36,000, over TLS | 12 | 80, 90, 241† | 177, 204, 690† | 33, 38, 245† | 0, 0, 0.28† | 11.7, 11.3, 9.9† | 10, 9, 7† of 15 |
| `quiet` | 1,000 | 8 | 4.1, 4.3, 5.2 | 7.2, 7.9, 9.5 | 3.7, 4.3, 5.3 | 0, 0, 0 | 16.6, 16.6, 16.6 | 5, 5, 5 of 5 |
| `quiet --scale 0.1` | 100 | 8 | 3.7, 4.7 | 7.4, 9.0 | 2.7, 3.8 | 0, 0 | 4.6, 4.6 | 4, 4 of 5 |
| `storm_tls` | 50,100, over TLS | 16 | 64 | 2,370 | 1,777 | 0.0004 | 16.8 | 7 of 9 |
| `peak_faults` | 20,000, over TLS | 20 | 108† | 833† | 382† | 0.024† | 13.9† | 5† of 13 |
| `login_wave` | 30,016, over TLS | 13 | 66 | 21,332 | 20,562 | 0.0002 | 12.2 | 5 of 9 |
| `action` | 10,000, over TLS | 14 | 92 | 2,150 | 381 | 9.6 | 50 | 3 of 14 |
| `three_armies` | 42,000 | 15 | 85 | 7,492 | 340 | 17 | 10.3 | 2 of 20 |

**A plain build has a view p99 of 122, 134 and 128 ms in `world`.** By turns with it, a plain build of release 0.4 had 153, 183 and 255. The step from there to the table's figures is the build's.
In `capacity` that release had 924, 647 and 713, so the difference is that of code and build together.
