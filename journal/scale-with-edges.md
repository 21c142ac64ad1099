# Edges on separate machines

These are the first runs of [edges](edges.md) on separate machines. No promise was broken in any of them, and no client lost its connection to a gateway's or a node's failure in the last three.
**None met all its bounds on latency, and 400,000 players have not been run with edges.** Each column is one run, on code from shortly before `608da0f`.

The machines were virtual, with eight cores and 32 GiB, on shared AMD EPYC hosts. Their network is a tunnel with a round trip of at least 2 ms. The hosts took up to 1.5 of a machine's eight cores away.
Bots ran beside their edges, so **the last hop was loopback**. Clients used TLS. The commands are in [largest-runs.md](largest-runs.md#making-a-run), with the layouts below.

| | Bound | [Run 1](reports/province-1.txt) | [Run 2](reports/province-2.txt) | [Run 3](reports/duchy-1.txt) | [Run 4](reports/duchy-2.txt) |
|---|---|---|---|---|---|
| Workload | | `province --scale 0.5` | the same | `duchy` | `duchy` |
| Players | | 30,000 | 30,000 | 120,000 | 120,000 |
| Machines of edges, with their cores each | | 3 of 3 | 5 of 3 | 20 of 4 | 20 of 4 |
| Machines of gateways | | 2 of 4 | 3 of 5 | 7 of 5 | 13 of 3 |
| Machines of nodes | | 5 of 2 | 5 of 2 | 7 of 4 | 13 of 2 |
| Expectations met | 16 | 10 | 14 | 8 | 10 |
| View p50 in the calm window, ms | 50 | 72 | 54 | 89 | 79 |
| View p99 of the country there, ms | 100 | 138 | 103 | 185 | 161 |
| Acknowledgement p50, whole run, ms | | 33 | 24 | 58 | 43 |
| Slowest resume in the storm, ms | 3,000 | 1,783 | 262 | 420 | 490 |
| Calls failed | 0.1% | 5.5% | 0 | 0.24% | 0 |
| Players for each server core given | | 1,111 | 750 | 839 | 828 |
| Players for each server core kept busy | | 1,751 | 1,384 | 1,554 | 1,510 |
| Links of a node, a gateway and an edge (medians) | | 23, 15, 2 | 25, 19, 3 | 78, 60, 7 | 80, 70, 13 |
| Packets a second out of a machine of gateways | | 13,000 to 14,000 | 9,000 to 21,000 | about 18,000 | about 18,000 |

Runs 3 and 4 gave nodes `--shortest-round=2`. Between runs 1 and 2, hubs were given a short time slice so that they can interrupt their workers, and an edge's window went from 1,536 to 1,024 frames.
The layout changed too, so the effect of those two changes is not known.

## What edges fixed

- **Packets.** A machine of gateways sends about 18,000 packets a second for 9,000 to 17,000 players. Before, each frame was a packet, and machines dropped them beyond 55,000 a second.
- **Links.** A node had 220 links at 120,000 players, and now has 80. They grow with processes, and an edge or a gateway is one process to a machine.
- **CPU for each player** is about the same at 120,000 as at 30,000.

## What is still wrong

Latency is worse than in the earlier run of `duchy` without edges, whose p50 was 42 ms. That run had 320 server cores and no TLS for clients, and these had 143 and 145.

The tick explains about 30 ms of the median. The rest is the way of a call, which an acknowledgement measures: 24 ms at 30,000 players, and 43 to 58 ms at 120,000.

- **Commits.** They took 6 to 8 ms at 30,000 players. In run 3 they took 16 to 25 ms on the nodes looked at, whose machines sent 30,000 packets a second. Spreading the nodes over twice as many machines brought most to 9 to 12 ms.
- **Queues in front of edges.** The tick is chosen to keep the busiest edge thread 80% busy by the clock, and time that the host takes away counts as busy. An answer waits behind the frames in that thread's window.
- **The bots' own loop** took 14 to 20 ms at p99, and that is counted in every figure.
- **A machine of gateways sent 68 MB a second in run 3,** close to the 75 MB that such a machine was once measured to carry.

Run 1 lost one of its two gateways, and the other could not carry all 30,000 players. A layout needs enough gateways that the loss of one leaves room.

## What to try next

1. Measure the round trip between these machines under load, to separate the tunnels' delay from ours.
2. Let answers pass frames at the edge. Today both share one queue for each channel.
3. Pace a gateway's writes to nodes as its writes to edges are paced. A gateway makes about 13,000 writes a second in all, and that will grow with the number of nodes.
4. Aim the tick at a lower load when there is room. In runs 2 to 4 edges used only 50 to 60% of their cores.

By extrapolation from run 4, 400,000 players need about 265 busy server cores, and about 150 such machines at the same load on each machine's network.

## Real power cuts, with the bots on machines of their own

This is one run of `power_cuts.toml --scale 0.5 --tls`, with 30,000 players, on code from shortly before `7dd17ba`. [Its report](reports/power-cuts.txt) is complete. The layout was
`"9 bots" "9 edges 3" "3 gateways 5 --shortest-tick=62 --answers-wait" "5 nodes 2"`, on 13 machines of four cores and 13 of eight. Bots were dealt to the edges at random, so the last hop was the real network.
Each machine was first cut off, so that no peer got a reset. It then lost its power and its unsynced writes, and was started again 10 s later.

**No promise was broken,** over 7.2 million transactions, and no stream was reset.

| The machine that was lost | How long those who were hit waited | Bound |
|---|---|---|
| Two nodes | View p99.9 was 416 ms in the worst second, and 287 ms over 30 s | 500 ms |
| A gateway of five threads | View p99.9 was 1,696 ms in the worst second, and 1,470 ms over 30 s. **A miss** | 800 ms |
| An edge | Resumes took 1,119 ms at the median, and 3,964 ms at most. **A miss** | 2,000 ms |

The calm view p99 was 130 ms. Machines of edges sent 60,000 packets a second, which is about all that they can, and some clients found their connections silent without any fault.
The remaining gateways refused 25,000 calls, because they took the calls of their new clients for a flood. The ration now grows with the number of clients (`b61b48c`), and the run was not repeated.

The layout of run 2 was also run again on this code, for 45 s and without faults. Its view p50 was 47 ms, and its p99 in the country was 100.0 ms. A call spent 10 ms between its gateway and the answer,
and an acknowledgement took 22 ms in all. The kernel's own estimate of the round trip between machines had a median of 2.4 ms.
