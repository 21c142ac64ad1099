# Weights, budgets, groups and the queue on separate machines

## The question

[The last run](placement-on-machines.md) of 120,000 players refused a tenth of the calls, and we inferred that slow nodes keep their writers.
Do the refusals end, now that the directory weighs nodes? Does the queue of logins let a cluster with room fill as fast as before? And what is the next limit, now that gateways serve groups?
One machine has neither the cores for these players nor hosts of different speeds.

## The second question

In the first run an acknowledgement took 119 ms, in four round trips of 13 to 26 ms. How much of that is the machines' network, which a bare UDP echo beside the servers will show?
And do [fewer echoes and later refusals](acknowledgements.md) end the remaining refusals?

## The third question

120,000 players stay up, but with a third of the whole world's density and on a third of its machines. Does the whole world still collapse, on 318 server cores? If not, which limit comes first at that size?

## The runs

Each is one run of a plain build, with the shortened `whole_world.toml`, `--tls --margin 1`, on shared virtual machines whose traffic went through tunnels. They were not made by turns, and their hosts differed, so a difference between columns is not a gain of the code alone.
The smaller runs had the hosts of the last one. The whole world had `"32 edges+bots 3" "22 gateways 6" "30 nodes 3"`, with eight, eight and six cores.

| | [Before](reports/placement-120k.txt), `539ca38f` | [First](reports/weights-120k.txt), `1048cd48` | [Second](reports/groups-120k.txt), `2365242c` | [Third](reports/groups-400k.txt), `2365242c` |
|---|--:|--:|--:|--:|
| Players | 120,000 | 120,000 | 120,000 | 400,000 |
| Server cores | 102 | 102 | 102 | 318 |
| Processor time stolen | 14.0% | 14.0% | 7.9% | 11.6% |
| View p50 before the faults, ms | 293 | 192 | 121 | 237 |
| The country's p99 there | 1,980 | 693 | 387 | 2,970 |
| The towns' p99 there | 1,898 | 794 | 323 | 18,366 |
| The festival's p99 there | 1,318 | 665 | **1,484** | 818 |
| Moves a player before the faults | 0.39 | 0.17 | **1.0** | 1.4 |
| Mirrors a thread there | 103 | 100 | 106 | 55 |
| Calls that failed | 9.8% | 0.70% | **0.95%** | 11.7% |
| The country's p99.9 at a gateway's loss, ms | 10,543 | 4,780 | **6,697** | 27,329 |
| The festival's slowest resume, s | 9.8 | 6.2 | 3.3 | 25.2 |
| A gateway's µs a player-second | 191 | 181 | 145 | 217 |
| Frames a player-second | 6.7 | 8.4 | 10.2 | 7.9 |
| Promises broken | None | None | None | **L1 and S5** |

## What they show

1. **Weighing nodes ended most refusals.** The worst node's mean wait fell from 2.4 s to 58 ms. Most of the remaining refusals are made by gateways. The bots logged in as fast as before, and nobody queued.
2. **The network is about half of a round trip.** In the second run the bare echo took 3 to 7 ms from an edge's machine to a gateway's, 3 to 7 from there to a node's, and 5 to 8 between nodes' machines. The links took 8, 12 and 13.
   A call makes four such trips, so on these machines about 20 ms of its 96 are the network's.
3. **The second run moved players needlessly,** and [that is only partly traced](needless-moves.md).
4. **The whole world fails less badly than it did, but it fails.** `b3fac761` lost 55% of its calls, moved each player 24 times and had a gateway killed at 31.7 GB. Now the largest has 12 GiB for six threads.
   [The towns overload their gateways](whole-world-limits.md). `--scale` thins the crowds, so the smaller runs could not have shown that. A rehearsal should keep the density and cut the map.
