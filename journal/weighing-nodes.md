# Weighing nodes

## The problem

With [120,000 players on separate machines](placement-on-machines.md), 9.8% of calls were refused while nodes were on average 66% busy. We inferred that zones stayed on nodes that could not carry them.

The report bears that out. Node 4's turns took 58 ms on average, against 1.9 ms for all nodes, and its host stole two fifths of the time that its machine wanted. A request expires after 40 slices, one in each turn, and 40 such turns are its mean wait of 2.4 s.
Its peers did not find it slow, because a node's round trips are excused while its watchdog reports a long turn. And "66% busy" says little: a node spends its spare time on shorter rounds, and stolen time does not count as its own.

## The reproduction

Eight nodes on one machine each have a quota of 0.3 cores, enforced with SIGSTOP. 4,000 players make 16,000 calls a second in 384 zones, a fifth of them in a town of 20 zones. For 30 s, two nodes get 40% of their quota.

At `5c238f79`, 20% of all calls were refused from the tenth second on. The slow nodes' turns took 60 and 74 ms, and their requests waited 0.5 and 0.9 s, against 19 ms elsewhere.
**It was worse than we had inferred: the directory gave the slow nodes more writers.** One went from 37 to 56. A zone's load was what it had committed, so a node that refused calls looked idle.

## The rule

A node reports its *pace*: its busy time by the clock, its processor time, and how long its input waits. The directory gives each node a weight, and moves writers until the loads are in proportion.
A load now includes the zones that a node follows, and 0.5 µs a transaction for each feed. That price is estimated from an earlier profile, and was not measured anew. [The manual](../docs/operating/repair.md#how-nodes-share-the-zones) has the thresholds.

| Option | Verdict |
|---|---|
| Clock time for counted work, as for gateways | Rejected by reasoning. A node's rounds shorten until it is busy, so a relieved node would look slow for ever |
| Busy time as the trigger | In the reproduction, saturated nodes were 89 to 91% busy, and nodes that kept up were up to 84% busy. Their waits differed 25 times or more, so the wait is the trigger |
| "The others have room if they are under 90% busy" | **Failed** on a loaded machine, where nodes were 95% busy by the clock with waits of 20 ms, and one that waited 300 ms went unrelieved for 20 s. Room now also goes by the wait |
| Charging a zone for its refused calls | Not built. A node that lags is given no writers, and is left 70% of what it carries, which ends the feedback without a new count. A flood would otherwise inflate its zone |
| Only the 70% | A zone that is larger than a node's share then stays on a slow host. So a weight is also bounded by the part of its busy time in which the loop had a processor |
| Every slow node waits for the directory | With round trips of 300 ms that takes about 5 s, by adding up its steps, and one run of `grey_faults.toml` missed its bound there. A node that has under a tenth of a core, or round trips of 200 ms, still leaves by itself |

So the limit of a tenth of the nodes does not hold for those that are nearly dead, and it is a pace: further nodes may yield 3 s later. A cap on all that have yielded would leave writers on a far site, or on a quarter of slow hosts.
The weights are not on the map. Each node repeats the one that it was told, so a new writer of the directory keeps them.

**A side effect:** with followers counted, writers moved differently, and a test of shifting loads had one shard copied four times in a minute. A margin by the recent mean load cured that, but a city was then no longer spread within the 25 s of another test.
Now a shard that was copied for its heat is not copied again for a minute merely to even out the counts.

## Results

These are the reproduction's runs whose calm phase refused no call, from the tenth slow second on. The machine was shared with builds.

| Code | Refused | Mean wait of a request, ms | The slow nodes' writers, of 48 each |
|---|--:|--:|--:|
| `5c238f79` | 19.7% | 228 | 56 and 56 |
| With weights | 0, 0.03% | 11, 13 | 24 and 38, 19 and 28 |

In seven more runs the machine was so starved that the calm phase refused calls too, so they compare nothing. From the tenth slow second on, the old code refused 4 to 18% in three of them, and the new code 31 and 43% in two. The load average went from 93 to 580 meanwhile.
Another had the failed rule for room. The last slowed all eight nodes: no weight was below 1 at the ends of its two slow phases, and 47 writers moved in 30 s.

The parts were not timed one by one on real processes. Each has a test of the planner or the node that fails without it.

**On separate machines,** 120,000 players were run again at `1048cd48`, which had other changes too. Hosts stole 14% again. Refusals fell from 9.8% to 0.7%, and the highest mean wait on a node from 2,400 to 58 ms.
Nodes declined 41,000 requests, and most of the 190,000 refusals came just after a gateway's loss. The six nodes on the two machines that lost 47% and 33% of their time fell to weights of 0.2 to 0.3, and to at most one writer.

- They took four or five falls and about 12 s to get there, since each fall leaves 70%.
- Three of them rose to about 0.65 and fell again, again and again, while their host stayed slow. Nodes that lost a tenth or a fifth went to 0.7 and back within 8 to 20 s. A longer first rest would save those moves, and has not been tried.
- The next limit is not placement. All nodes were about 80% busy, and a round trip between two took 20 ms. A call waits for one before it runs, and for another to commit.

## Founding

A node used to write one run of the curve. Now each run is dealt in patches to a few neighbours on the ring, so a node still has six peers.
This is a model of the founding alone, with 2,000 zones, 42 nodes and 15 gateway processes, over every place for a town of five by four zones.

| Nodes a run | Zones a patch | Town zones on its busiest writer: mean, most | Writers of a gateway's region and border | Borders between two nodes |
|--:|--:|--:|--:|--:|
| 1, as before | | 13.8, 20 | 9.9 | 17% |
| 3 | 4 | 7.8, 14 | 13.0 | 53% |
| **4** | **4** | **6.6, 12** | **14.8** | **57%** |
| 4 | 2 | 5.9, 11 | 15.1 | 71% |
| 6 | 4 | 5.9, 12 | 16.2 | 57% |
| All | 4 | 4.8, 12 | 19.5 | 59% |

Beyond four nodes, a town gains little and gateways talk to ever more nodes. The price is that half as many again write a gateway's zones, and that most crossings go between nodes. What that costs in packets was not measured.

## Gateways

These faults of [the gateways' capacities](who-moves-load.md) were mended with it. The fixes have tests of the cores, and have not been measured on real processes.

- **A stalling thread** has a capacity of its own: see [storm-3](bugs/storm-3-stuttering-thread-keeps-its-players.md).
- **Late falls.** A trace of one run showed the wish for a fall begin again whenever one report did not bear it out, or the gateway was a little less busy than the median. It now outlasts one such report, and three quarters of the median is enough.
- **Early rises.** In that trace a gateway on a quota seemed quick once it was relieved, and went from 0.25 to 0.72 at once. A rise is now bounded by spare time. In the planner's model that lowers the overshoot only from the whole share to 85% of it, and a trial is still the only way to find a quota.
- **False waits.** The median was over edges' threads, so the process with the most threads decided. A wait must now be reached by most processes, and by the edges of most clients. A cluster's only edge still decides alone.
- **Failovers.** The answers to the reports of the directory's replicas carry the capacities. Storing them would have changed the map's format, and the shares cannot tell an emptied gateway from a new one. The doubled rests are still forgotten.

## Towns on slow hosts

Among 400,000 players at `11148619`, 5.1% of calls fell in five seconds in which their node's mean wait and commit took over 150 ms. Nearly all were a town's: only 0.2% were on nodes of full weight.
One node wrote a town's zone for 45 s at a weight of 0.2. The logs show two causes.

- **Busy zones were copied to the slowest hosts.** Those had lost their writers, so they were the coolest nodes. One zone went to nodes 20, 8, 31 and 36 in turn, all on hosts that stole a third of the time or more.
  A busy shard now goes only to a node that keeps up at a weight above 0.75.
- **They could not leave.** A town's zone is 0.7 of a node's share. Beside a follower's own share that makes 1.7, so moving it seemed no better than leaving it at a weight of 0.46.
  A follower is now judged without its light writers, and sheds those first. If no follower is fit, the replica is copied to a node that is, without waiting for the minute's average.

Weights also flapped between 1 and 0.7, since a host is slow in spells and one good report raised its weight. A weight now rises no further than its host's lowest speed of the last 20 s.
Counting any lag in those 20 s as well failed the test that a node writes again within 15 s of a slow link's end.

In the planner's model, five hosts of 30 are slow for 6 s of every 16 to 20. The old rules then made 1,081 moves in 160 s, and nodes were overloaded for 22 s. The new ones make at most 20, with no overload.
In the next run on separate machines, none of the 75 nodes whose records we have was that slow for five seconds. Its hosts were better, though: only two of those had a weight under 1, against 27 of 90.

## Not done

A writer that is taken off a slow node gets no rest, since only `spread_writers` sets `moved_at`. With another schedule of the rig's dice, the same writer was moved again 6 s later, which fails the case of 1,500 ms in `a_node_with_a_slow_link_loses_its_writers_once_and_for_as_long_as_that_lasts`.
The test is deterministic, and passes with the present schedule. The fix to try is to rest those writers too.
