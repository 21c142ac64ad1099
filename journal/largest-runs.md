# The largest runs, before the new frames

**The largest world that has met all its bounds has 120,000 players**, with its storm and its faults, on 320 virtual cores: p99 from call to view is 73 ms.
200,000 on the same cores miss two bounds of sixteen. The whole world, 400,000 on 480 cores, has kept every promise for ten minutes, but **missed all seven bounds on latency**.
No call failed in any of them. All of these runs were made before there were edges.

**With edges and TLS,** 30,000 and 120,000 players have kept every promise on separate machines, but have missed bounds on latency. At best the p99 from call to view was 103 ms
for 30,000 players and 161 ms for 120,000, against a bound of 100 ms. The whole world has not been run with edges. [The journal](scale-with-edges.md) has those four runs and their reports.

| | Bound | Run 25 | **Run 28** | Run 27 | Run 16 |
|---|---|---|---|---|---|
| Workload | | [`province`](../workloads/province.toml) `--scale 0.5` | [`duchy`](../workloads/duchy.toml) | [`kingdom`](../workloads/kingdom.toml) | [`driftmere`](../workloads/driftmere.toml) |
| Players | | 30,000 | **120,000** | 200,000 | 400,000 |
| Seconds | | 120 | 150 | 150 | 600 |
| Commits a second | | 53,700 | 217,700 | 362,900 | 724,700 |
| Server cores | | 52 | 320 | 320 | 480 |
| Players a core | | 577 | **375** | 625 | 833 |
| Shortest tick, ms | | 62 | 46 | 62 | 96 |
| Expectations met | 16 | 16 | **16** | 14 | 9 |
| Promises broken | 0 | 0 | 0 | 0 | 0 |
| `view_ms` p50 | 50 | 44 | 42 | *57* | *84* |
| p99, country | 100 | 76 | 73 | *118* | *158* |
| p99, towns | 100 | 75 | 71 | 98 | *156* |
| p99, festival | 150 | 75 | 80 | 134 | *182* |
| p99, crossings | 150 | 75 | 72 | 117 | *158* |
| p99, country, spared by the storm | 150 | 76 | 77 | 114 | *170* |
| p99, country, after the last fault | 150 | 78 | 79 | 103 | *248* |
| Slowest resume in the storm, ms | 3,000 | 1,085 | 573 | 1,098 | 1,636 |
| The largest server, MiB | 3,072 | 879 | 815 | 1,189 | 2,635 |
| Commit | | 3eea7b1 | 3eea7b1 | 3eea7b1 | 894be80 |

Misses are in italics, and each column is **one run**. `duchy` and `kingdom` are `driftmere` with fewer zones, at the same density and with the same bounds. They are a quarter as long, and their
calm window is 45 s instead of 260. That is easier: run 16's median rose by 11 ms in its ten minutes. Run 25 has half the density.
The files of `duchy` and `kingdom` are not in 3eea7b1: take them from 20eebdb. The reports of runs 25 to 28 are not in the repository, only this page and [scale.csv](reports/scale.csv).
[The other runs](scale-runs.md) are in the journal, among them a first try at the whole world that broke two promises. So is [what they taught](scale.md).

## What stopped it

- **Packets.** Each frame is a packet, and a change waits half a tick for its frame. These machines begin to drop packets at 55,000 to 90,000 a second. So more players a machine need a longer tick.
- **The rest of the way grows with the cluster.** Runs 25 and 27 put about the same clients and packets on a gateway's machine. But beside the tick a change took 13 ms in one and 26 in the other, and 19 in run 28.
  A commit took 4.5, 10 and 8 ms. A node's links to gateways [can cause all of that](scale.md#the-links): on the same 22 machines, going from 42 links to 222 took a commit from 4.6 to 8 ms, by filling the tunnels. Longer pauses did not cure it.
- **Machines.** 208 were planned, for 300,000 players on 480 cores, and 136 could be had. There was time for two runs on them.

So players a core within the bounds fell from 577 to 375, by 35%, where the aim was at most a quarter, and at 400,000. Neither figure is a limit: both runs had room, and
60,000 players met 14 of 16 at 833 a core (run 23). *Extrapolated, not run:* runs 27 and 28 put the limit on 320 cores near 160,000 players, or 500 a core.
At that the whole world needs 800 such cores, or more if the rest of the way goes on growing.

## Over time

Run 28, in slices of five seconds. The dotted lines are the faults. At 80 s the festival's writer lost power and 15,000 clients dropped their connections: all had caught up
within 0.6 s, and none needed a snapshot. At 105 s a gateway lost power, and at 115 s a town's writer was wiped. Each fault hit one process, and not the others on its machine.

![Latency by class over time, 120,000 players](reports/duchy.svg)

The same for run 27, whose storm had 25,000 clients:

![Latency by class over time, 200,000 players](reports/kingdom.svg)

Each machine's CPU in run 28, from 30 s to 75 s. The plots' data is in [scale.csv](reports/scale.csv).

![Each machine's CPU](reports/duchy-cpu.svg)

Run 28 checked 37 million transactions, all 33 million calls, and 12 million frames, with 210 bots row by row. 0.2 million checks were skipped, of bots beyond their part's logs.
`view_ms` rests on 18 million changes, and 20 million were not timed, since caller and observer had different clocks. The `mobile` bots stop reading for longer than the
retention, on purpose. So they are left out of the plots by group, and account for the streams that were reset: 37 in run 28 and 28 in run 27.

## Without the directory, and growing

- **Run 25 had no directory** from 18 s to 79 s: its three nodes were stopped. Within that the festival's writer lost power and was replaced, and 3,750 clients resumed. It met every bound.
- **Run 26 grew and drained,** on the same workload without its events (its commit was not noted). Two nodes on a new machine joined the eight at 20 s. At 65 s one was drained, which took 23 s, and at the end the other nine had
  99 to 101 replicas each. No call failed, no bound on latency was missed, and the worst five seconds had a p99 of 84 ms. No stream was reset but two of the `mobile` bots'.

## What grows with the world

Medians over processes, with the highest in brackets, before any fault. The last column is all that nodes and gateways received from each other.

| Run | Players | Clients a gateway | Zones it mirrors | Transactions it applies a second | Links a node | Between servers, a player |
|---|---|---|---|---|---|---|
| 25 | 30,000 | 1,640 | 40 (68) | 9,000 (17,000) | 62 | 1.2 kB/s |
| 28 | 120,000 | 980 | 24 (39) | 11,000 (43,000) | 220 | 1.6 kB/s |
| 27 | 200,000 | 1,650 | 32 (49) | 15,000 (55,000) | 230 | 1.4 kB/s |
| 16 | 400,000 | 1,490 | 35 (57) | 19,000 (139,000) | 370 | 2.0 kB/s |

Mirrors follow a gateway's clients and not the world. The bytes a player are higher in the larger worlds, which are denser than run 25 and have towns side by side.
Links do grow, since teleports bring every gateway to every node in time. Run 16 was before [regions were kept compact](regions.md#ragged-regions).

## The machines

Virtual machines of four cores and 16 GiB, on shared AMD EPYC hosts. Their network is a tunnel that takes about a core of each, and *server cores* include it.
Speeds vary by up to twofold between machines. So these are figures for a poor network: those for one machine are in [performance.md](../docs/performance.md).

| Machines in | Runs 25 and 26 | Runs 27 and 28 | Each ran |
|---|---|---|---|
| Nodes | 4, and a fifth to grow | 19 | Two nodes, with `--shortest-round 2` in runs 27 and 28. Three had a third for the directory, except in run 26 |
| Gateways | 9 | 61 | Two gateways, with `--answers-wait --shortest-tick 62 --longest-tick 80`, or 46 and 64 in run 28 |
| Bots | 9 | 56 | One `zonedb-bench part ... --served --margin 1` |

These runs were made with an earlier bench, in which each machine played the bots of one region. They had TLS between servers, gateways and bots under `nice`, and the sysctls `tcp_congestion_control=cubic` and
`tcp_rto_min_us=100000`. 4 GiB of each machine's memory was touched beforehand. With `--answers-wait` an answer takes as long as a change does: these workloads set no bound on that.

## Making a run

[The bench's manual](../testing/bench/README.md#on-separate-machines) explains the list of hosts and the script. Build with `cargo build --release`, and put the repository on machines named
`server0`, `server1` and so on. On each, with `INDEX` as its number, write the list and start the run:

```sh
export ZONEDB_BENCH_SECRET=...      # any text, the same on every machine

# 30,000 players: 10 machines of eight cores
scripts/list-hosts.sh server "3 edges+bots 3" "2 gateways 4" "5 nodes 2" > hosts.txt
scripts/run-machine.sh hosts.txt $INDEX results workloads/province.toml --scale 0.5 --tls --margin 1

# 30,000 players, with the bots on machines of their own: 26 machines of four cores
scripts/list-hosts.sh server "9 bots" "9 edges 2" "3 gateways 3 --shortest-tick=62 --answers-wait" "5 nodes 2" > hosts.txt
scripts/run-machine.sh hosts.txt $INDEX results workloads/province.toml --scale 0.5 --tls --margin 1
# For real power cuts, run workloads/power_cuts.toml there instead, with --data DIR.

# 120,000 players: 21 machines of eight cores
scripts/list-hosts.sh server "10 edges+bots 3" "5 gateways 7" "6 nodes 4" > hosts.txt
scripts/run-machine.sh hosts.txt $INDEX results workloads/duchy.toml --tls --margin 1

# 400,000 players: 34 machines of eight cores and 32 GiB, and 32 of four cores
scripts/list-hosts.sh server "34 edges+bots 3" "18 gateways 3" "14 nodes 3" > hosts.txt
scripts/run-machine.sh hosts.txt $INDEX results workloads/whole_world.toml --tls --margin 1
```

The report is in `results` on `server0`. These layouts are estimates. The first missed its bounds, and [larger ones](scale-with-edges.md) did better.

- With fewer than five machines of nodes, the loss of one touches nearly every player, and `spared` may have no samples.
- Machines of bots need packets more than cores: each frame is one, and the machines above began to drop them at 55,000 to 90,000 a second.
- At 400,000 players, the machines that check the towns record 51 million calls each. They need about 30 GB of memory and 10 GB for temporary files, by estimate.
- To cut a machine's real power, give every machine `--data DIR` on the disk that will lose it. Afterwards, give that machine the same command again.
- To count links on one machine, use the prefix `127.0.9.`, `workloads/skeleton.toml` and `--no-pin --cold`, and start every index there.
  A node's links include one from each machine of bots, which records its logs.
