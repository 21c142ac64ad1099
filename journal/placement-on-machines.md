# The new placement on separate machines

## The question

Do 120,000 players stay up on about 100 server cores, now that [only the directory moves load](who-moves-load.md), and what is the next limit?
One machine cannot answer that. Its 32 cores carry about a sixth of those players, its reproduction has no slow hosts or tunnels, and the earlier collapse showed only on separate machines.

## The run

One run of a plain build of `539ca38f`, with a shortened `whole_world.toml` of 150 s, `--tls --margin 1 --scale 0.3`, on 28 shared virtual machines with 200 cores, of which 102 were the servers'.
The hosts were `"10 edges+bots 3" "6 gateways 6" "12 nodes 3"`, with eight, eight and six cores. Their traffic went through tunnels. [The report](reports/placement-120k.txt) is whole.
The hosts stole 14% of all processor time, and 34 to 41% on three machines of nodes.

The earlier run is of `b3fac761` with the same players, on 84 machines with 312 server cores. So this is no comparison by turns, and the new code had a third of the cores.

| | `b3fac761`, 312 cores | `539ca38f`, 102 cores |
|---|--:|--:|
| Moves a player | 18 | 1.4, and 0.4 before the faults |
| Mirrors a thread | 200 to 300 on busy threads | 103 on average before the faults, and 158 on the highest gateway |
| Sent by nodes, kB/s a player | 8, with the bench's own feeds | 1.0 |
| View p50 before the faults, ms | 320 | 293 |
| The country's p99 there, ms | 9,036 | 1,980 |
| Calls that failed | 5.7% | **9.8%** |
| The largest gateway process | 8.5 GB | 5.1 GiB, for six threads |
| The festival's slowest resume | | 9.8 s, with no reset |

No promise was broken, and 7 of 20 expectations were met.

## What it shows

**Placement holds.** Players stay where they are, each transaction has 2.4 copies, and nothing scatters when a gateway dies. The world is still far too slow, and it refuses more calls than the earlier run.

**The next limit is slow nodes that keep their writers.** Four fifths of the refusals were `Overloaded`. A call's wait from being read to being run had a median of 25 ms, but a mean of 2.4 s on node 4, whose host stole two of its six cores.
In the whole run nodes gave up their writers only five times, and nodes were on average only 66% busy. We infer that zones stay on nodes that cannot carry them, and have not shown it by a second run.
The cure would be that of gateways: the directory weighs nodes by their measured speed, and moves writers. [A reproduction](weighing-nodes.md) has since borne that out.

**Then the links.** The round trip between nodes had a median of 25 ms, and that from a gateway to a node the same, although a sync took 1.5 ms. Gateways' hosts stole 0.9 to 2 of their eight cores, and a change waited 131 ms for its frame at the median.
