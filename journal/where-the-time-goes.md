# Where the time goes in the whole world

These are the runs of release 0.5. [A later entry](speed-on-machines.md) has the present table.

## The questions

[The last run](whole-world-limits.md) of 400,000 players failed, and its records could not say why. One machine holds a twenty-fifth of that world, with neither its 90 nodes nor its hosts of different speeds.

1. With records by thread and by phase: where does a call's time go, and why are the slowest slow? Does the world recover, now that late threads drop their unused mirrors and the directory hears of demand?
2. After each round of fixes: which limit comes next?
3. In the first of these runs, nodes' loops waited for their pinned cores a third of the time while half of each machine was idle. Is that the machines' tunnels, and does it end without pinning? A fifth of the world on 16 machines can answer that.
4. Do the changes to slow edges and to nodes with many peers shorten the tail and the typical view? Both faults show only among hosts of different speeds and 150 links a node.
5. On the final code, and on the same hosts by turns: what does the shipped build, which is guided by a profile, gain over a plain one? Do the promises hold in several runs running?

## The first runs

Each is one run of `whole_world.toml`, shortened to 150 s, with 400,000 players, `--tls --margin 1` and a plain build. All had 318 server cores on 84 to 88 shared virtual machines, whose traffic went through tunnels.
The hosts differed from run to run, so a difference between columns is not a gain of the code alone. The *probe* is a fixed sort, and shows their speed.

| | [Before](reports/groups-400k.txt), `2365242c` | [First](reports/phases-400k.txt), `11148619` | [Second](reports/demand-400k.txt), `5ce9f490` | [Third](reports/arrivals-400k.txt), `784236f7` |
|---|--:|--:|--:|--:|
| Cores of edges, gateways and nodes | 96, 132, 90 | 96, 132, 90 | 96, 132, 90 | 120, 108, 90 |
| Time stolen | 11.6% | 12.2% | 8.2% | 3.4% |
| The median probe, about, µs | | 515 | 425 | 570 |
| View p50 before the faults, ms | 237 | 239 | 147 | **160** |
| The country's p99 there | 2,970 | 1,531 | 368 | **497** |
| The towns' p99 there | 18,366 | 1,933 | 315 | **460** |
| Moves a player there | 1.4 | 1.6 | 0.79 | 0.32 |
| Calls that failed | 11.7% | 6.4% | 0.008% | **0.047%** |
| Resets after the warm-up | 58,652 | 16,144 | 0 | 0 |
| The festival's slowest resume, s | 25.2 | 20.7 | 2.6 | **3.5** |
| The country's p99.9 at a gateway's loss, s | 27.3 | 11.9 | 1.6 | **1.8** |
| Frames a player-second | 7.9 | 8.0 | 12.8 | 12.7 |
| µs a player-second of edges, gateways and nodes | 183, 217, 139 | 188, 232, 133 | 201, 151, 122 | **248, 156, 136** |
| Promises broken | L1, S5 | L1, S5 | L1 | None |

The third is worse than the second in the bold figures. Its hosts were a third slower by the probe, which would explain that, but we have not shown it.
In the second, six clients' streams were stalled when the run ended. The lost gateway had just restarted and been given a whole share at once, and it took some links to nodes for cut. We infer that this was the cause. Such a gateway is [now filled gradually](demand.md).

The first run had the records, the bound on idle mirrors and a first pricing by demand. The second added [fair shares in overload](overloaded-threads.md), [cheaper frames](country-cost.md), [a cheaper nearest K](nearest-cost.md), [longer rounds of nodes](one-wait-a-call.md) and [edges that outwait a pause](cheap-arrivals.md).
Those entries have each change's gain by itself.

## The last runs

These had the third run's machines and cores, on hosts that stole three times as much. The last three ran one after another on the same hosts, in this order, once each. The shipped build was trained on a busy machine.

| | [Fourth](reports/slow-hosts-400k.txt), near `71c3c078` | [Fifth](reports/shipped-400k.txt), `2ddc557b` | [Sixth](reports/same-hosts-before-400k.txt), `1621423a` | [Seventh](reports/same-hosts-plain-400k.txt), `2ddc557b` |
|---|--:|--:|--:|--:|
| Build | Plain | **Shipped** | Plain | Plain |
| Time stolen, and on the worst machine | 12.6%, 62% | 12.1%, 59% | 13.6%, 55% | 10.9%, 51% |
| View p50 before the faults, ms | 205 | 157 | 221 | 174 |
| The country's p99 there | 745 | 725 | 839 | 649 |
| The towns' p99 there | 818 | 904 | 1,128 | 799 |
| The country's p99 after the faults | 622 | 710 | 1,246 | 1,323 |
| Moves a player before them | 0.52 | 0.38 | 0.58 | 0.46 |
| Mirrors a thread, and nodes' kB/s a player | 54, 1.2 | 53, 1.3 | 54, 1.3 | 55, 1.3 |
| Calls that failed | 0.095% | 0.051% | 0.154% | 0.081% |
| Resets, none in the country, the festival or its viewers | 2 | 1 | 346 | 0 |
| Reconnects in the country | 0 | 0 | 73 | 0 |
| The festival's slowest resume, s | 5.0 | 4.1 | 3.9 | 3.2 |
| The country's p99.9 at a gateway's loss, s | 2.2 | 1.5 | 2.1 | 1.4 |
| Frames a player-second | 10.8 | 11.6 | 10.9 | 11.2 |
| µs a player-second of edges, gateways and nodes | 224, 159, 127 | 214, 138, 114 | 218, 158, 126 | 224, 157, 128 |
| Promises broken | None | None | None | None |

The fourth was `001e347d` with the first forms of the changes to [slow edges](slow-edges.md) and [long backlogs](long-backlogs.md). One of those made answers wait behind a full edge, and was taken back.

- **The world no longer collapses on slow hosts.** The runs of `2365242c` and `11148619` had as much stolen, and failed 6 to 12% of their calls.
- **The shipped build costs a tenth less in gateways and nodes,** and 4% less in edges, whose time is the kernel's. That is one pair of runs. It did not shorten the tail.
- **The last changes did not lower the costs.** The seventh is better than the sixth in most rows, but also had less stolen, so one pair cannot credit [the nodes' shorter waits](shorter-waits-in-a-node.md) with that.
- No run tried edges' shedding. Its bots share their edge's machine, so a bot that is moved stays on the slow host.

## The table

This is the fifth run before its faults, from 40,461 [traced views](tracing-views.md). Times are in milliseconds.

| Phase | Limit | Typical view | Slowest 1% | Mean at the median server | At 90% | At the last |
|---|--:|--:|--:|--:|--:|--:|
| Bot to its gateway thread | 2.5 | 16.4 | 63.4 | 18.2 | 25.0 | 42.4 |
| Gateway to the writer | 2.5 | 10.0 | 48.5 | 10.7 | 17.4 | 69.6 |
| Wait to be run: the round and the clock's echo | 5 | 17.7 | 58.9 | 18.1 | 28.4 | 137.0 |
| Run and commit | 7 | 22.7 | 41.7 | 22.7 | 36.5 | 79.3 |
| Feed to the watcher's thread | 2.5 | 11.8 | 23.6 | 12.1 | 18.6 | 32.7 |
| Wait for other zones to close | 0 | 9.4 | 27.3 | 7.0 | 17.2 | 94.3 |
| Wait for the watcher to move | 0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.1 |
| Wait for the watcher's turn | 20, or 39 for the slowest | 42.3 | **404.9** | 49.3 | 56.9 | 57.2 |
| Gateway to the watching bot | 2.5 | 25.6 | **360.2** | 25.3 | 83.2 | 178.1 |
| **Call to view** | **42, or 61** | **156** | **1,029** | | | |

**How the limit is counted.** A bare UDP echo between such machines [took 3 to 8 ms](budgets-on-machines.md), so a hop counts 2.5. A call makes four single hops and two round trips, and waits for one sync of 2 ms.
A frame is a write to a socket, for which the edges' kernels took 11 µs. So 120 cores can make 10.9 million writes a second. Less the answers, that is a frame for each player every 39 ms.
The typical view is at **3.7 times** the limit, and the country's p99 of 725 ms at **12 times**. The aim of twice the limit is missed.

| Percent of the time, on the median machine | Computing | In the kernel, mostly sending | On disk | Waiting for a core | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|
| An edge's loop | 15 | 50 | 0 | 20 | 5 | 9 |
| An edge's hub | 11 | 13 | 0 | 20 | 1 | 54 |
| A gateway's loop | 45 | 4 | 0 | 17 | 1 | 33 |
| A gateway's hub | 22 | 18 | 0 | 21 | 4 | 36 |
| A node's loop | 27 | 9 | 0 | 34 | 15 | 15 |
| A node's log | 2 | 7 | 28 | 15 | 2 | 45 |

At the 90th percentile, edges' loops were never idle, gateways' for 21% of the time and nodes' for 1%.

**Why the last were last.** 62% of the slowest 1% met a slow host, 12% a thread with more work and 3% one as full as the rest, and 23% waited for others. Two edges held over a quarter. They were denied their cores for two thirds of the time, against 26% for the median.

## What stands in the way

1. **The tail is hosts that withhold half of their time.** The median edge has a tenth of its time to spare, so a slow one can only write to each client less often. [Its frames now wait at the gateway](slow-edges.md), which is part of the wait for the watcher's turn, but the client waits as long.
   Only moving clients cures that. It worked on one machine, and has not been run on separate ones, where the bots would need machines of their own.
2. **Edges are busy in the kernel,** for three quarters of their running time, and part of that is the bots' side of loopback. Only fewer packets can give much. That ties the turn's 40 ms to the number of edge cores.
3. **From the gateway to the watcher's mirror takes 62 ms, against 17.** Each node has 150 links, and its loop waits for a core or loses it for half of the time. Asks that ride on appends [lost in a model](shorter-waits-in-a-node.md).
4. **A gateway costs 138 µs a player-second here.** [Its limit](country-cost.md) is about 34 on a faster machine. Gateways have a third of their time to spare, so that bears on the number of cores more than on the wait.

## The table of the third run

This is the third run before its faults, from 40,374 [traced views](tracing-views.md). Times are in milliseconds.

| Phase | Limit | Typical view | Slowest 1% | Mean at the median server | At 90% | At the last |
|---|--:|--:|--:|--:|--:|--:|
| Bot to its gateway thread | 2.5 | 15.3 | 22.3 | 15.8 | 19.9 | 24.7 |
| Gateway to the writer | 2.5 | 10.6 | 22.1 | 10.7 | 14.2 | 20.0 |
| Wait to be run: the round and the clock's echo | 5 | 18.9 | 29.7 | 18.9 | 27.4 | 36.3 |
| Run and commit | 7 | 27.7 | 28.5 | 28.0 | 37.6 | 44.8 |
| Feed to the watcher's thread | 2.5 | 15.7 | 17.5 | 15.6 | 20.3 | 24.5 |
| Wait for other zones to close | 0 | 7.2 | 10.5 | 6.9 | 11.9 | 22.1 |
| Wait for the watcher to move | 0 | 0.0 | 2.1 | 0.0 | 0.0 | 0.4 |
| Wait for the watcher's turn | 20, or 39 for the slowest | 40.1 | 193.7 | 39.8 | 44.7 | 45.0 |
| Gateway to the watching bot | 2.5 | 25.1 | 309.2 | 25.3 | 47.1 | **177.0** |
| **Call to view** | **42, or 61** | **161** | **636** | | | |

The typical view was at 3.8 times the limit, and the country's p99 of 497 ms at 8 times.

| Percent of the time, on the median machine | Computing | In the kernel, mostly sending | On disk | Waiting for a core | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|
| An edge's loop | 22 | 56 | 0 | 13 | 1 | 8 |
| An edge's hub | 14 | 14 | 0 | 26 | 0 | 46 |
| A gateway's loop | 43 | 5 | 0 | 16 | 3 | 33 |
| A gateway's hub | 30 | 20 | 0 | 20 | 0 | 30 |
| A node's loop | 39 | 10 | 0 | 34 | 2 | 15 |
| A node's log | 2 | 7 | 18 | 13 | 0 | 60 |

At the 90th percentile, edges' loops were idle for 2% of the time, gateways' for 26% and nodes' for 6%. A thread waits for a core that its process's hub or log has, or the machine's tunnel.

**Why the last were last.** 73% of the slowest 1% met a slow host, 9% a thread with more work and 1% one as full as the rest, and 18% waited for others. Three of the 40 edges held 67%. The worst was denied its cores for 54% of the time, against 17% for the median.

## Pinning, a wrong guess

Nodes' loops wait for their cores a third of the time, so we expected much from letting them use a whole machine. [Four runs](reports/pinning-77k.txt) of [77,000 players](reports/pinning-77k.toml) on 16 machines, at `0f1a5c1f`, say otherwise.

| Threads of edges and gateways | Pinned | View p50, p99 | Ack p50 | Nodes' loops waiting for a core |
|---|---|--:|--:|--:|
| 18, 24 | Yes | 129, 324 | 54 | 30% |
| 18, 24 | No | 126, 408 | 47 | 18% |
| 24, 20 | Yes | 146, 445 | 78 | 28% |
| 24, 20 | No | 119, 372 | 49 | 19% |

A fourth edge thread on a machine of eight cores only took the bots' core. So the last run added machines of edges, and stayed pinned.

We also meant to shrink the edges' windows, to shorten their queues. By arithmetic the windows never bind at full size, since 132 channels have 64 frames each. A full edge then joins a client's frames in one write, which is already fair.
