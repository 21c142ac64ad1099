# Climbing to 400,000 players

The aim was 30,000 players on separate machines, then 100,000, then the whole world, mending what each step showed.
The runs, their machines and their figures are in [scale-runs.md](scale-runs.md) and [docs/scale.md](../docs/scale.md), and are numbered as there.

## A gateway cannot see the network's limit

The tick follows the gateway's own costs, so an idle gateway sends a frame every 3 ms. Here the limit was the machine's tunnel, and the
first runs had medians of a second while every server's histograms looked well ([faults-on-machines.md](faults-on-machines.md)).
`--shortest-tick` lets the operator say what the gateway cannot measure. It has since learnt to [stretch that](#the-slowest-machine).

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

## Commits slowed down as the cluster grew

| Run | Nodes | Links a node | Calls a node | CPU a node | Sync | Commit |
|---|---|---|---|---|---|---|
| 3 | 10 | 71 | 5,800/s | 39% | 1.8 ms | 11.8 ms |
| 7 | 40 | 217 | 4,700/s | 42% | 2.0 ms | 19.6 ms |

Those 8 ms are more than the median's whole miss. There are three suspects, and no run separates them:

- Nearly every gateway has a link to every node, because of far watchers. So a turn has more sockets to write to, and this is a cost that grows with the cluster.
- Between the two commits a busy node's turns came to be spaced by up to 3 ms instead of 1.5 ([node-batching.md](node-batching.md)), and a commit takes several.
  But run 6 had that too, and took 15 ms, and run 5 did not, and took 40 on overfull machines.
- The tunnels have more peers to serve.

That was never settled, but it has gone: a commit takes 12 ms in run 13 and 13 ms in run 16, with 64 nodes. Much had changed, and one thing was the disk.
Runs 1 to 7 kept their logs on a loop device, and a node's machine had most of a core of the kernel's time that no process accounted for.

## What did scale

Founding 40 nodes and loading 5.3 million rows took 3.7 s. 100,000 bots were connected and steered within 24 s.
In run 7 every part had checked its share within 13 s of the last call, and none needed more than 1.3 GB.

Two runs never began, because their parts were started before the set-up had ended or after time 0. They measured nothing.

## Making the bench able to run the whole world

- **Events.** On separate machines nobody applied them. A conductor would need a way to command each machine. Instead each runs `zonedb-bench serve`, and all ask the
  cluster who has the role at the same moment. Two machines could get different answers, so the report lists every fault that was applied or only expected. In six runs none did.
- **Memory.** A part in the towns records 46 million calls, which at 1 KB each fits no machine. Checking in windows of time was weighed and not built: cuts, resets and a row's life
  all reach across windows, and each would have become a place to accept more. Instead the logs go to a file that is mapped afterwards, and only a part's own callers get deeds.
  The largest part peaked at 26 GB with that file's pages, and was done 92 s after the run.
- **Teleports.** In ten minutes 45% of the country's bots leave their part's logs, and their calls were skipped. Now acknowledgements and logged calls go into sums, as moves do.
- **`--margin 1` dropped the festival's log** from most parts, so in runs 8 to 12 most viewers' frames were skipped. A part now keeps what its bots watch from afar.

## The slowest machine

In run 8 gateways with the same clients were at work for 30 to 87% of the time by the clock, though their CPU times differed far less. The tail was the slowest two machines'.
So a gateway tells the directory what a client costs it, and stretches its shortest tick when it is nearly always busy. In run 12 the busiest machine fell from 90% to 81%, and
p99 was *worse*, since by then two of the bots' machines were dropping packets. Bots got four cores after that.

Run 8 also had a gateway with 2,600 clients, against a mean of 1,780. A client of a shared zone stayed with any gateway that had a share, so the festival stayed where it had first landed.
It now follows the weights.

With four cores a machine, the tunnel fills before the gateways do, and they saw nothing. Retransmissions would be the wrong signal, since players' own links lose packets.
The machine's count of packets dropped on their way out is the right one. Run 15's worst machine dropped 1,000 to 1,900 a second throughout. Run 16's dropped 100, and the longest tick was 114 ms.

Three-core machines have more tunnels for the same cores, and were the plan. But the 250 machines that it needed could not be had.

## The whole world

**The first attempt never began.** A replica with many readers sends to them only every 15 ms. That pause held its pictures too, which get 32 KB at a time. The festival
has 350 readers, so it gave out 2 MB a second, and most of its crowd had no snapshot by time 0. With 34 gateways it had not shown.

**Run 15 carried its load, and then stalled.** From the gateway's death on, some nodes had ever more feeds: one went from 220 to 1,580. We read it as a loop, from the
metrics and the code, and did not reproduce it:

1. A client whose gateway fails tries another at random, is sent back to the failed one, and so returns to stay. 1,900 clients land on all 264 gateways.
2. Each of those wants pictures of the same zones, from the same few nodes.
3. A node gave 32 KB to pictures at each poll. A busy one polls 300 times a second, which is about what teleports alone ask of it.
4. A client that waits ten seconds for a mirror is told to try another gateway, which is step 1 again. Gateways that dropped packets added 45,000 timeouts.

Now such a client is sent to a neighbour of the failed gateway, which has most of the mirrors already, and pictures get a share of a node's time however seldom it polls.
In run 16 the most feeds on any node did not rise at the gateway's death. Nothing then bounded that loop in general. A node now [finishes pictures in order, and can refuse one](backfills.md).

**The towns began on a few nodes.** Each node is founded with one patch of the world, and only writers were moved for load, among a shard's own replicas. Now the replicas of
a busy shard move too. In the planner's test the hottest node falls from 2.3 times the mean to 1.3 within ten seconds.

| | Transactions a second, busiest node | Mean commit, slowest node | Largest node |
|---|---|---|---|
| Run 15 | 24,700 | 36 ms | 2,719 MiB |
| Run 16 | 15,300 | 20 ms | 1,517 MiB |

**Regions grow ragged.** Shifting borders passes slivers of the towns along chains of gateways, and some came to mirror all twenty town zones. In the planner's test
a gateway mirrors zones with 6,200 clients in all, where a fresh cut gives about 3,700. Three other rules for which zones cross a border gave 5,950 to 6,230. Coarser slivers made a gathering crowd cause
seven times the hand-overs. Cutting afresh whenever the crowd has grown by half gives 4,900, and is what we do. It is no cure: run 16's worst gateway
still applied 139,000 transactions a second, and its 2.6 GB is near the bound. [The cure](regions.md#ragged-regions) was to choose the chains differently.

## Where the time goes

A change waits half a tick for its frame, and the rest of its way took 35 ms in run 16. Each millisecond off that would buy two of tick, so we took it apart,
from the servers' own timings and from echoes sent between the machines under load. Medians over processes, in milliseconds:

| | Run 16 | Run 17 | Run 20 | Run 22 |
|---|---|---|---|---|
| `view_ms` p50, less half a tick | 36 | 24 | 13 | 14 |
| In the node, from taking a call to its commit | 15 | 7 | 6 | 6 |
| Between gateway and node, there and back, with the turns of both | 18 | 8 | 4 | 6 |
| The rest: between bot and gateway, both ways | 3 | 9 | 2 | 2 |
| An echo between two machines | | 3 to 7 | | 2 to 3, in run 23 |

The gateway's timing comes from buckets that double, so the last two parts are rough. A call crosses the network six times, two of them inside its commit.
That is most of the time, and **the same load on each server took twice as long on one set of machines as on another** (runs 17 and 20, though the bots also had a core more in the second). We had expected to find waits of our own,
such as the pauses for many readers. Half a round is 2 ms, and we found nothing else worth a change. Run 16's `--shortest-round 3` was probably a mistake: a round grows
as a node's idle time shrinks, and its slowest nodes turned only 540 times a second. Doing without huge pages changed nothing (run 21).

## Where the packets go

A gateway's machine in run 22 sent 77,000 packets a second. 63,000 were frames, with the answers and pings riding on them, and at most 8,000 were calls. It received as many,
nearly all from clients: **each frame comes back as a bare acknowledgement**. The links between servers are a sixth of the whole, so halving them would buy 8%, and cost a wait that is worth as much.

Linux acknowledges only every second frame if they are less than 40 ms apart. Run 19 tried that: a gateway's machine sent 62,000 and received 48,000, against 52,000 and 54,000 in run 17.
So a tick of 35 ms costs hardly more packets than one of 46. It does cost more processor, and it carries no more players.

In run 23 two of fourteen tunnels dropped packets for some seconds at a time, which was enough to lose the p99. We first blamed the planner, which gives fast machines
a fifth more clients. But those carried 86,000 a second cleanly, and the drops were on machines that had turned slow, at as few as 54,000. One took 15 s to stretch its tick to the limit, so
the stretch now moves two and a half times as fast, both ways. That gain is reasoned, not measured.

## The drift, and the slow seconds

Run 16's median rose from 81 to 92 ms. We suspected the ragged regions, but they were ragged from the start and got little worse. The time that gateways took to answer stayed at 33 ms, and the packets
stayed level too. So the drift is between gateway and bot. What rose there is the tunnels' own traffic, by two-fifths on the bots' machines. A bot that teleports stays on its machine,
which thus comes to talk to all 88 gateways' machines instead of a few, in smaller batches. We take that for the cause, but have not shown it. Short runs see little of it.

In the slow seconds `view_ms` had a p99 of up to 1.3 s and `ack_ms` mostly did not, so streams were held up and calls were not. They were not traced further.

## The last runs, and a wrong forecast

Runs 22 to 24 held the bounds, or nearly, at 577 to 833 players a core, and from them we expected 300,000 players to fit 480 cores. A request for 120 machines was refused. 46 and then 92
were granted, of which two had bad links and were left out. One attempt never began, since time 0 had passed when its machines got their command.

Run 27 gave a gateway's machine the load of run 24, and a node less than in run 22. Yet the part that is not the tick was 26 ms and not 13. In the node a call took 11 ms instead of 6, and the
slowest node turned 400 times a second to the quickest's 2,400. So small rehearsals do not foretell a large cluster here, and run 16's slow commits were not just its flag. Run 28 had 5,700 calls a second on each
node, as run 20 nearly did, and its commit took 8 ms against 5. What differs is the links: 220 a node, and 135 peers for each tunnel. Those runs could not separate these from the luck of the hosts, so [the next ones](#the-links) did.

Compact regions did show. The busiest gateway applied 55,000 transactions a second in run 27, which is about what nine town zones make, and the largest server held 1.2 GB.

## The links

The same 22 four-core machines carried the same 30,000 players on eight nodes, and only the number of gateway processes changed. It was `province.toml --scale 0.5` without its events, cut to 34 s,
with run 25's flags, at `5fa0b84`. *Echo* is a UDP packet between two nodes' machines and back, under the load but outside zonedb. Medians over nodes or gateways, in milliseconds, in the order run:

| Gateways | Links a node | Round | Writes a second, a node | Echo | Commit | Gateway's wait for an answer | View p50 | p99 |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 18 | 42 | 1.5 | 12,700 | 3.1 | 4.9 | 10.6 | | |
| 90 | 114 | 1.5 | 18,800 | 3.9 | 6.0 | 13.9 | 50 | 88 |
| 18 | 42 | 2 | 12,000 | 2.4 | 4.5 | 10.5 | 45 | 80 |
| 198 | 222 | 1.5 | 23,800 | 5.5 | 8.4 | 22.7 | 59 | 114 |
| 18 | 42 | 1.5 | 11,100 | 2.3 | 4.6 | 10.4 | 44 | 77 |
| 198 | 222 | 1.5 | 25,400 | 4.9 | 7.3 | 18.9 | 57 | 104 |
| 198 | 222 | 3.5 | 16,500 | 3.6 | 6.1 | 19.3 | 55 | 96 |

**So links alone can do it:** with 222 the way beside the tick doubles, from 13 to about 27 ms, as it did in run 27. A commit stays 2 to 3 ms longer than an echo throughout. So the time is not
spent in a node, but in the tunnels, behind our own packets. It is not quite the large cluster's case: a node there had as many links, but a third of the feeds and only 14,000 writes.

The last row suggested that fewer packets would be worth a longer wait. So `7f7f82c` let a node with many readers pause for three rounds instead of one. On 22 other machines, with 198 gateways:

| | Writes a second, a node | Echo | Commit | Gateway's wait for an answer | View p99 |
|---|--:|--:|--:|--:|--:|
| As it is, at `2c43382` | 23,700 | 5.3 | 7.9 | 20.1 | |
| Pauses of three rounds | 15,500 | 3.9 | 6.6 | 20.5 | 105 |
| As it is, with rounds of 3.5 | 14,700 | 3.5 | 6.6 | 20.0 | |
| Pauses of three rounds | 14,700 | 3.7 | 7.0 | 21.8 | 111 |

Empty cells were not collected, and the checker's verdicts on these runs were not read. **The pause costs what the packets did,** and it was removed in `a475803`. What is left is to have fewer links for the same cores: one gateway process for a whole machine,
whose threads share its feeds and mirrors. That is reasoned, and not built.
