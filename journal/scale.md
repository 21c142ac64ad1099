# Climbing to 100,000 players

The aim was 30,000 players on separate machines, then 100,000, then the whole world, mending what each step showed.
We got to the second step. The runs, their machines and their figures are in [docs/scale.md](../docs/scale.md), and are numbered as there.

## A gateway cannot see the network's limit

The tick follows the gateway's own costs, so an idle gateway sends a frame every 3 ms. Here the limit was the machine's tunnel, and the
first runs had medians of a second while every server's histograms looked well ([faults-on-machines.md](faults-on-machines.md)).
`--shortest-tick` lets the operator say what the gateway cannot measure. Setting it from retransmissions would be better, and was not tried.

| Run | Clients a machine | Tick | Writes to clients a machine | Retransmitted a second, worst machine | `view_ms` p99 |
|---|---|---|---|---|---|
| 1 | 4,300 | 40 ms | 92,000/s | 2.4% of one machine's data segments | 1,624 |
| 2 | 4,200 | 55 ms | 81,000/s | 1,400 | 466 |
| 5 | 4,350 | 70 ms | 68,000/s | 2,080 | 469 |
| 7 | 2,100 | 40 ms | 54,000/s | 800 | 130 |
| 3 | 2,300 | 40 ms | 60,000/s | 16 | 72 |

The guess before run 5 was that a longer tick would buy a clean tail at the price of the median. It did not: the median machine lost
almost nothing, and the worst few still set p99. Packets between servers are not worth cutting for the gateways' sake. In run 3 nine in ten of the
packets that their machines sent were writes to clients.

## Onlookers made every gateway mirror the world

In run 1 each of 21 gateways mirrored 149 of 150 zones, applied all 60,000 transactions a second, and held 1 GB. Each had about 24 onlookers, who watch
a far square of zones and follow three far players. Run 2 left the onlookers out, and 66 mirrors remained, for regions of seven zones.
We put most of those down to teleports, whose mirrors lingered. With far mirrors dropped soon and teleporters handed on at once
([far-zones.md](far-zones.md)), run 3 had 60 with the onlookers back, and 270 MB.

It is not finished. At 100,000 players a gateway had 73 mirrors for 1,040 clients, and 91 for 1,410 (runs 7 and 6). Run 5 had 130 for 1,450, on older code and
fuller machines, and we do not know which of those explains it.
A far zone is sifted by table and key, but not by a query's filter, so an onlooker who wants the wounded is fed every player's moves.
The growth from 60 to 73 may be only that far squares overlap less in a larger world, which would level off. That is reasoned, not measured.

## Two-core machines were a wrong guess

If the limit is packets a machine, halving the machines should double the room. Run 6's tunnels did drop no packets, and its p99.9 is the best at 100,000.
But one process and one tunnel filled two cores: the median machine of gateways lost 15% of its time to its host, and bots made calls 22 ms late at p99.

## Left open: commits slow down as the cluster grows

| Run | Nodes | Links a node | Calls a node | CPU a node | Sync | Commit |
|---|---|---|---|---|---|---|
| 3 | 10 | 71 | 5,800/s | 39% | 1.8 ms | 11.8 ms |
| 7 | 40 | 217 | 4,700/s | 42% | 2.0 ms | 19.6 ms |

Those 8 ms are more than the median's whole miss. There are three suspects, and no run separates them:

- Nearly every gateway has a link to every node, because of far watchers. So a turn has more sockets to write to, and this is a cost that grows with the cluster.
- Between the two commits a busy node's turns came to be spaced by up to 3 ms instead of 1.5 ([node-batching.md](node-batching.md)), and a commit takes several.
  But run 6 had that too, and took 15 ms, and run 5 did not, and took 40 on overfull machines.
- The tunnels have more peers to serve.

The next run should be `world.toml` as in run 3, on run 7's commit. It is small, and would settle the second.

## What did scale

Founding 40 nodes and loading 5.3 million rows took 3.7 s. 100,000 bots were connected and steered within 24 s.
In run 7 every part had checked its share within 13 s of the last call, and none needed more than 1.3 GB.

Ten minutes of the whole world would be harder on the checker. A part beside the towns would record up to twenty town zones, which is 60 million
transactions and, by [the checker's figures](checker.md), 30 GB or more. `zonedb-bench part --margin 1` was added to bound that. No run has needed it yet.

Two runs never began, because their parts were started before the set-up had ended or after time 0. They measured nothing.
