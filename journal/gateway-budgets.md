# Budgets for a gateway's mirrors

## The problem

When 400,000 players collapsed, one gateway grew to 31.7 GB and was killed. Nothing bounded its mirrors or the sum of their history, which cost about 370 bytes a transaction for 62 s.
For 508,000 feed snapshots, nodes refused 3.6 million requests. [The new placement](who-moves-load.md) ended the scatter, but [its run of 120,000 players](placement-on-machines.md) still had 103 mirrors a thread, against a target of 80.

## Where the 103 mirrors came from

**A wrong guess:** that they were far mirrors, kept by teleports or by clients that a starved node held in the wrong place. So the gateway now counts its mirrors by distance.
The first two rows are single runs on one busy machine, with about as many teleports for each thread as that run had, 2.5 to 2.8 a second.
The third is the end of a later run of those players on separate machines, at `1048cd48`, after one of six gateways was lost. Before that it had 100 a thread.

| World | Region | Border | Standby | Far | All |
|---|--:|--:|--:|--:|--:|
| 384 zones, 16 threads, 6,000 players | 24.2 | 20.9 | 1.5 | 5.2 | 52 |
| The same, with one node of four held to 0.04 cores | 24.2 | 21.1 | 2.5 | 5.6 | 54 |
| 2,000 zones, 30 threads, 120,000 players | 67 | 45 | 1.3 | 9.9 | 123 |

`--scale 0.3` leaves the grid as it is. So that run had 2,000 zones on 36 threads, or 56 in each region, and a compact region of that size has a border of over 30.
The target is for 400,000 players on about three times the threads, where region and border should come to about 50. No budget can lower that part.

About half of the far and standby mirrors were idle. Halving their linger of 1 s would save two or three a thread, and a connection says what it reads only every 0.4 s, so the linger stays.
Only the pace at which idle mirrors are freed is higher while the budget is full.

## Far mirrors

One subscription may cover 256 zones or follow 1,024 rows, needs all those mirrors for one frame, and may keep them for good. These options were reasoned through, and only the last was built.

| Option | Outcome |
|---|---|
| A hard cap of 32, with a queue | Deadlocks one large subscription, and two of 20 zones each. Lasting ones starve every teleport |
| Count only mirrors that are young or idle | Nobody starves, but a thread makes at most about 64 a second however idle it is. A sparse world with frequent teleports needs more, and its queue would grow without end |
| A delay that grows with the excess | It lowers no throughput, so it lowers no count |
| **A cap with an overdraft of eight** | Kept. A part of the overdraft is free again once its mirror has come, or after 200 ms. On a thread that is short of time or memory it takes a second |

So the budget bites just when more mirrors would feed an overload. It is no hard bound on mirrors that subscriptions go on using, since the limits promise those.
A mirror of a few rows weighs an eighth, or one guild's list would fill the budget. The zones for which a thread stands by are exempt, or a failover would wait behind teleports.
A stream has at most six zones in the queue, so a teleport does not wait behind all of a large subscription.

## History

| Option | Outcome |
|---|---|
| Trim the largest mirror first | That is the festival's zone, which has the slowest clients and the dearest past to fetch again |
| Have each stream say how far back it reads | With one slow client in each zone nothing could be trimmed, and every connection's upkeep would pay for it |
| Reset the clients that are behind | Breaks S4 |
| **One horizon for the process** | Kept. It comes an eighth closer every 250 ms while the process is over its budget, and recedes at the pace of time |

A mirror whose past was fetched again is spared for a retention, or a slow client would make it fetch that past again and again. Above twice the budget it is spared for only 10 s.
So the budget is soft: a past that a client is reading has to be in memory whole, because a feed snapshot cannot be paged.

A trimmed mirror used to conclude that no replica has more, and reset whoever asked. Simply dropping that conclusion would let every token from beyond the retention fetch the whole past again.
So a mirror remembers where each cut began, until the retention has passed it, and asks nodes only for what it would have had.

An event counts as its whole row. The feed's bytes, by which long retentions are trimmed, would miss a row of 60 kB of which one byte changes.

## Snapshots in flight

A thread awaits at most eight from one node, which sends four at a time anyway. The pause after a refusal was 50 ms more for each tour of the replicas, up to 400 ms. It now doubles up to 1.6 s, less up to half for jitter.
The pause of a feed whose shard has no writer was always 50 ms. It is now a sixteenth of the trouble's length, up to 400 ms, so a change of writer is found as soon as before.
A node's `Busy` does not pause its other shards' requests, because it may mean only that one shard has filled its share.

## What was tested

Two gateways in three in the simulator have a history budget of 0 or 100 kB, and as many have room for at most two far mirrors and two snapshots. The checker fails any reset within the retention.
In that later run the history was 0.9 to 2.3 GiB for six threads, against a budget of 6, and the gateways ended with 3.9 to 5.3 GiB. Most of the rest is probably rows, at about 9,000 a mirror.
Nodes refused none of its 36,700 snapshots, and feeds were reopened 10,100 times. It was no overload, so it does not show what the budgets gain in one.
