# Every run on separate machines

The results are in [docs/scale.md](../docs/scale.md), which also describes the machines and has the runs from 25 on. What the runs taught is in [scale.md](scale.md).
Here are the rest, newest first. Machines are written as *count x cores (processes on each)*.

## Looking for the limits: runs 17 to 24

All had `--answers-wait`, and none that was judged broke a promise. Runs 17 to 22 are `driftmere.toml` made smaller at the same density, for 32 s and without its events.
Runs 17 to 19 are 4832a2a, on one set of machines, and 20 to 23 are 82c29ea, on a faster set. Run 24 is the servers of 983102f, on a third.

| Run | Players | Nodes | Gateways | Bots | Players a core | Tick | Besides | p50 | p99, country | p99, towns |
|---|---|---|---|---|---|---|---|---|---|---|
| 17 | 20,000 | 3 x 4 (2) | 9 x 4 (2) | 9 x 3 | 417 | 46 ms | | 47 | 86 | 90 |
| 18 | the same | | | | | 46 ms | Nodes under `nice`. One part's result was not collected | | | |
| 19 | the same | | | | | 35 ms | Nodes under `nice`. One bots' machine was 93% busy | 42 | *640* | 72 |
| 20 | 60,000 | 10 x 4 (2) | 26 x 4 (2) | 27 x 4 | 417 | 46 ms | | 36 | 61 | 60 |
| 21 | the same | | | | | 46 ms | `MIMALLOC_ALLOW_THP=0` | 35 | 60 | 76 |
| 22 | 60,000 | 4 x 4 (2) | 14 x 4 (2) | 27 x 4 | 833 | 66 ms | `--shortest-round 2` | 47 | 82 | 82 |
| 23 | `province.toml` | 4 x 4 (2) | 14 x 4 (2) | 15 x 4 | 833 | 68 ms | The same, and its faults. 14 of 16 met | 49 | *134* | *199* |
| 24 | `province.toml --scale 0.5` | 4 x 4 (2) | 9 x 4 (3) | 7 x 4 | 577 | 62 ms | Its faults. All 16 met | 44 | 77 | 81 |

## The whole world: runs 15 and 16

| | Machines | Each ran |
|---|---|---|
| Nodes | 32 x 4 (2). Three had a third, for the directory | `zonedb-bench serve ... --as node -- --machine NAME --hosts shards --shortest-round 3` |
| Gateways | 88 x 4 (3) | `zonedb-bench serve ... --as gateway -- --shortest-tick 96 --longest-tick 144 --answers-wait` |
| Bots | 76 x 4, and 16 x 7 for the towns' logs | `zonedb-bench part ... --served --part I/92 --margin 1` |

All had `workloads/driftmere.toml --machines 480 --gateways 352`, and the sysctls `tcp_congestion_control=cubic` and `tcp_rto_min_us=100000`.
With `--answers-wait` an answer takes as long as a change does, 87 ms at the median: this workload sets no bound on that.
Founding it and loading 20.2 million rows took 12 s, and signing everyone in 21 s more.

| | Bound | Run 15 | **Run 16** |
|---|---|---|---|
| Commit | | 78b540a with 54da4cb | 894be80 |
| Shortest tick | | 78 ms | 96 ms |
| Promises | all | **L1 and S5 broken** | all held |
| Commits, 30 to 290 s | 170 M | 188.6 M | 188.6 M |
| Crossings | 520,000 | 728,566 | 728,585 |
| `view_ms` p50 | 50 | *82* | *84* |
| p99, country | 100 | *449* | *158* |
| p99, towns | 100 | *295* | *156* |
| p99, festival | 150 | *182* | *182* |
| p99, crossings | 150 | *462* | *158* |
| p99, country, spared by the storm | 150 | *1,010* | *170* |
| p99, country, 500 to 600 s | 150 | *13,353* | *248* |
| Slowest resume in the storm, festival | 3,000 | 2,209 | 1,636 |
| Slowest resume in the storm, viewers | 3,000 | *43,905* | 1,568 |
| Resets: country, festival, viewers | 0, 0, 0 | *1,111*, 0, *93* | 0, 0, 0 |
| Failed calls | 0.1% | 0.065% | 0 |
| The largest server, MiB | 3,072 | 2,719 | 2,635 |

Misses are in italics. 833 players a core is therefore what the cluster *carried*, and not a result within the bounds.

![Latency over time in both runs](reports/whole-world.svg)

Run 15 was getting worse before any fault, and at the end over 1% of its changes never came. Run 16 drifts too: its median is 81 ms at first and 92 at the end.

Run 16's other classes, from 30 s to the end and through all the faults.

| `view_ms` | move | attack | say | pick up | drop | give | teleport | crossing |
|---|---|---|---|---|---|---|---|---|
| p50 | 86 | 89 | 85 | 88 | 86 | 114 | 87 | 86 |
| p99 | 164 | 181 | 159 | 185 | 167 | 207 | 166 | 164 |

**The storm.** At 300 s the festival's writer lost power, and 50,000 clients dropped their connections. All had caught up within 1.7 s, and none needed a snapshot.
The p99 over all players was 444 ms for that second, and 166 for the next. The busiest gateway lost power at 420 s, and a town's writer was wiped at 480 s.
Each fault hit one process, which is the workload's unit, and not the others on its virtual machine.

**Why latency is missed.** Each frame is a packet, and these machines have packets for about ten frames a second for each player. A change waits half a tick
for its frame on average, 48 ms, and the rest of its way takes about 35. Run 15 tried thirteen frames a second, and the slowest machines dropped packets all along.
[The journal](scale.md#the-drift-and-the-slow-seconds) has what is known of the drift, and of the single slow seconds of up to 1.3 s.

![Each machine's CPU](reports/whole-world-cpu.svg)

**What was checked.** 495 million transactions, 8.9 million moves, all 435 million calls, and 25 million frames, with 210 bots row by row.
1.7 million of those frames were skipped, because their bots had teleported or walked beyond their part's logs. Calls in such places are held against the logs by
sums, which do not show their order. `view_ms` rests on 77 million changes, and 86 million were not timed, since caller and observer had different clocks.
926 streams were reset. They are the 300 mobile bots', which stop reading for longer than the retention: no other group was ever more than 4 s behind.

### The first run broke promises

After the gateway's death in run 15, some nodes fell behind with the pictures that gateways wanted, and never caught up. At the end 3,545 clients were
seconds or minutes behind (L1), some of them behind their own writes (S5). No wrong answer was found. [The journal](scale.md#the-whole-world) has the
causes. Run 16 has their fixes, and also a longer tick, so it does not show that the fixes alone are enough. An attempt before run 15 never reached time 0.

## Rehearsals, and 30,000 players: runs 8 to 14

[`province.toml`](../workloads/province.toml) is 15% of the whole world, with its faults in two minutes. Latencies are from before the storm.
Bots had 16 x 3, and all but run 8 used CUBIC. Runs 8 to 11 are c036eb8 with c4c17be, and 12 to 14 are 43e3d08 with c4c17be, 0cec506 and 139284d. None broke a promise or failed a call.

| Run | Workload | Nodes | Gateways | Players a core | Shortest tick | Besides | p50 | p99, country | Met |
|---|---|---|---|---|---|---|---|---|---|
| 8 | province, 60,000 | 5 x 4 (2) | 17 x 3 (2) | 845 | 60 ms | The kernel's own BBR | 63 | 142 | 11 of 16 |
| 9 | province | the same | the same | 845 | 55 ms | `tcp_rto_min_us=60000` | 62 | 253 | 10 of 16 |
| 10 | province | the same | the same | 845 | 66 ms | No directory for 61 s | 59 | 125 | 12 of 16 |
| 11 | province, without its events | the same | the same | 845 | 66 ms | Growing and draining | 66 | 181 | 8 of 16 |
| 12 | province | the same | the same | 845 | 60 ms | `--answers-wait` | 64 | 219 | 10 of 16 |
| **13** | **world, 30,000** | 3 x 4 (2) | 14 x 3 (2) | **556** | 40 ms | | 46 | 79 | **all 14** |
| 14 | world | 3 x 4 (2) | 11 x 3 (2) | 667 | 44 ms | | 53 | 103 | 11 of 14 |

- **Without the directory** (run 10). Its three nodes were stopped from 18 s to 79 s. The storm fell within that: the festival's writer lost power and was
  replaced, and 7,500 clients resumed within 1.4 s. Calls and streams went on as in any other run.
- **Growing and draining** (run 11). Three nodes joined the ten at 20 s, on the same machines. At 65 s one that wrote a town was drained, which took 17 s. At the end each
  of the rest had 73 to 76 replicas. No call failed, and no stream was reset while calls ran. One was afterwards, a mobile bot's. The worst five seconds had a p99 of 440 ms.

## What grows with the world

Medians over machines or processes, with the highest in brackets, before any fault. A machine's CPU is of all its cores, and a process's of one.
The last column is all that nodes and gateways received from each other, by `/metrics`.

| Run | Players | Nodes' machines | Gateways' machines | A node | A gateway | A gateway's tunnel | Mean commit | Clients a gateway | Zones it mirrors | Between servers, a player |
|---|---|---|---|---|---|---|---|---|---|---|
| 13 | 30,000, with onlookers | 63% (67) | 69% (81) | 56% (64) | 39% (45) | 62% (67) | 12 ms | 1,090 | 54 (86) | 2.1 kB/s |
| 8 | 60,000 | 64% (66) | 76% (90) | 57% (61) | 44% (53) | 67% (70) | 12 ms | 1,800 | 33 (52) | 2.0 kB/s |
| 12 | 60,000 | 63% (71) | 73% (81) | 52% (66) | 40% (47) | 68% (70) | 11 ms | 1,780 | 36 (47) | 1.7 kB/s |
| 15 | 400,000 | 66% (77) | 65% (76) | 53% (71) | 32% (52) | 77% (89) | 13 ms | 1,530 | 42 (73) | 2.4 kB/s |
| **16** | 400,000 | 67% (72) | 61% (71) | 54% (64) | 29% (52) | 73% (81) | 13 ms | 1,490 | 35 (57) | 2.0 kB/s |

From run 12 to run 16 the world grows 6.7 times. The mirrors stay level, though for a sixth fewer clients, and the bytes a player grow by a sixth, with a festival and towns
that are 6.7 times the size too. Connections do grow: a node has 100 in run 12 and 370 in run 16, since teleports bring every gateway to every node in time.

## Runs 1 to 7

These were on older code, for 60 s each, with servers started by hand. 30,000 is [`world.toml`](../workloads/world.toml), and 100,000 is
[`realm.toml`](../workloads/realm.toml), which is the same on 500 zones.

None broke a promise or reset a stream.

| Run | Players | Commit | Nodes | Gateways | Bots | Shortest tick | Server cores | Players a core | Expectations met |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 30,000 | 5ddc5db | 3 x 4 (3) | 7 x 4 (3) | 10 x 4 | 40 ms | 40 | 750 | 5 of 14 |
| 2 | 29,500, no onlookers | a3a10ef | 3 x 4 (3) | 7 x 4 (3) | 10 x 4 | 55 ms | 40 | 738 | 6 of 13 |
| **3** | **30,000** | f33dc40 | 5 x 4 (2) | 13 x 4 (2) | 32 x 4 | 40 ms | 72 | **417** | **all 14** |
| 4 | 30,000, 60 ms away | f33dc40 | 5 x 4 (2) | 13 x 4 (2) | 32 x 4 | 40 ms | 72 | 417 | 7 of 14 |
| 5 | 100,000 | f33dc40 | 7 x 4 (3) | 23 x 4 (3) | 32 x 4 | 70 ms | 120 | 833 | 7 of 14 |
| 6 | 100,000 | b03900c | 32 x 2 (1) | 71 x 2 (1) | 60 x 2 | 40 ms | 206 | 485 | 7 of 14 |
| 7 | 100,000 | 45b90e2 | 20 x 4 (2) | 48 x 4 (2) | 52 x 4 | 40 ms | 272 | 368 | 8 of 14 |

Only run 3's players a core is a result. Runs 2 and 5 also had `--longest-tick`, of 70 and 90.
From run 2 on, gateways and bots ran under `nice`, so that the tunnel came first. Runs 1 and 2 were profiled for five seconds, on one or two machines.

| Run | Commits/s | Failed | `view_ms` p50 | p99 | p99.9 | p99, town | p99, crossing | p99, give | `ack_ms` p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| *Bound* | | *0.1%* | *50* | *100* | *250* | *100* | *150* | *150* | | *50* |
| 1 | 58,081 | 0.17% | 70 | 1,624 | 2,580 | 1,590 | 1,705 | 1,591 | 43 | 1,614 |
| 2 | 58,167 | 0 | 55 | 466 | 1,456 | 694 | 462 | 625 | 23 | 393 |
| **3** | 58,217 | 0 | 41 | 72 | 182 | 63 | 71 | 96 | 20 | 40 |
| 4 | 58,200 | 0 | 100 | 143 | 725 | 132 | 154 | 225 | 79 | 109 |
| 5 | 193,985 | 0.003% | 105 | 469 | 2,132 | 837 | 472 | 528 | 66 | 336 |
| 6 | 194,024 | 0 | 76 | 195 | 286 | 180 | 202 | 194 | 50 | 139 |
| 7 | 194,046 | 0 | 56 | 130 | 339 | 167 | 130 | 186 | 34 | 103 |

Run 4 is run 3 with a round trip of 60 ms between bots and servers, which the bounds do not allow for. The median rose by 59 ms and p99 by 71.
Its p99.9 and its gifts rose by much more. The tunnels, which make the delay, were 85% busy, and 151 connections timed out and were resumed.

Medians over machines or processes, with the highest in brackets, from 10 s to 60 s. A machine's CPU is of all its cores, and a process's of one.

| Run | Nodes' machines | Gateways' machines | A node | A gateway | A gateway's tunnel | Mean commit | Zones a gateway mirrors | Between servers, a player |
|---|---|---|---|---|---|---|---|---|
| 1 | 71% (75) | 86% (89) | 41% (47) | 52% (61) | 81% (84) | 14 ms | 149 (150) | 3.6 kB/s |
| 2 | 67% (67) | 74% (84) | 36% (40) | 43% (51) | 81% (84) | 11 ms | 66 (92) | 2.8 kB/s |
| **3** | 60% (66) | 54% (57) | 39% (51) | 36% (54) | 61% (67) | 12 ms | 60 (89) | 2.5 kB/s |
| 4 | 62% (70) | 60% (73) | 38% (52) | 40% (71) | 85% (92) | 12 ms | 62 (84) | 2.5 kB/s |
| 5 | 83% (88) | 70% (85) | 51% (59) | 40% (54) | 76% (84) | 40 ms | 130 (173) | 4.2 kB/s |
| 6 | 74% (84) | 80% (91) | 40% (48) | 48% (59) | 46% (49) | 15 ms | 91 (144) | 2.8 kB/s |
| 7 | 60% (67) | 60% (85) | 42% (52) | 45% (62) | 69% (87) | 20 ms | 73 (124) | 3.0 kB/s |

The last column is all that nodes and gateways received from each other, by `/metrics`. Runs 3 and 7 have about the same clients a gateway,
1,150 and 1,040. Between them the world grows 3.3 times, and **the mirrors and the bytes a player each grow by a fifth**. They were meant not to grow.

`view_ms` is timed only where caller and observer share a machine. That left 4.1 million changes untimed in run 3, beside 4.9 million timed, and
2.9 million beside 6.0 million in run 7. Checks of bots that looked or jumped beyond their part's zones were skipped: 0.9 and 1.9 million.
