# Placement: few peers, slow copies, and writers that stay put

## The problem

A node exchanges heartbeats with every node that it shares a shard with. Replicas dealt out evenly at random give a node
with 60 of them about 70 peers among 100 (reasoned), so the idle cost would grow with the cluster. With too few peers, a dead
node's writers all land on the same two.

## What was chosen

**The state is only the map, and a log entry is only a delta to it.** Everything that the planner hears is soft: a new
writer of the directory hears it again within a second. A delta names the version that it follows, so one from a deposed
writer does nothing. An order is judged afresh on each map until the map satisfies it, so there is no table of orders to replicate,
and sending one twice is harmless. The same deltas are what nodes and gateways pass on.

**Founding** puts the nodes on a ring. Each writes one run of a Hilbert curve over the zones, with followers up to three
places away on either side: six peers. Runs rather than turns, because a crossing then mostly stays within a node, and a
gateway's region is written by few nodes, so its messages batch better (reasoned, not measured).

**Later moves** are greedy: the emptiest node takes a replica from a full one, preferring a choice that takes nobody beyond 12 peers.

**Load is spread by moving writers only**, which copies nothing. A move must narrow the gap between two nodes by more than a
tenth of the busier one's load, loads are averaged over 5 s, and a moved writer rests for 30 s.

**A short absence changes nothing in the map.** Raft elects another writer, and the old one takes its shards back. Planning
around each restart would have cost two more changes of writer for each shard.

## Measured

`cargo test -p zonedb-directory large_cluster -- --nocapture`: the real planner, hearing made-up reports. 2,000 zones on 100
nodes, then 25 more nodes, then 10 lost. A replica's move is two edits and a writer's is one. The new nodes' share is 1,200 replicas.

| | Edits to grow | Replicas a node | Writers a node | Most peers | Edits to repair | Most peers after |
|---|---|---|---|---|---|---|
| No regard for peers | 2,469 | 45 to 49 | 15 to 17 | 60 | | |
| 12 peers wanted, even to within 1 | 2,703 | 47 to 49 | 15 to 17 | 12 | 1,583 | 15 |
| **12 peers wanted, even to within a tenth** | **2,494** | **44 to 52** | **15 to 17** | **12** | **1,255** | **13** |

The guess was that few peers and an exact balance could not be had together, because a new node could take only from its
neighbours, and they from theirs. That was wrong: it costs 8% more edits to grow and 26% more to repair. The tolerance stays for that saving alone.

In a release build on a busy 32-core machine, a round of planning for 2,000 zones took about 1.5 ms, twice a second. While
those 25 nodes were being filled the median was 6 ms and the worst 37 ms. That is on the thread that also runs calls, and is one
reason to give the directory its own nodes in a large cluster.

## On real processes

One busy 32-core machine, so latencies are noisy.

- **Growing and draining under load.** `zonedb-bench part` with 4,000 players of `faults.toml`, no faults, 64 zones of 10,000 rows and 7,900 calls a
  second. A fifth node joined four, and then the first was drained and killed. In three runs no call failed, no stream was reset and the checker found nothing.
  In the two whose seconds were examined, the p99 of acknowledgements was under about 30 ms until the drain, and about 100 ms in the drain's worst second.
  A drain first copied four replicas at a time, and took 11 to 14 s. With two it takes 24 s, and the worst second is no better: only rarer, in one run. The cause of those seconds was not found.
- **Repair.** 2,000 empty zones on 12 nodes, and one killed: 420 of its 500 replicas were rebuilt in 58 s. That is the pace, not the copying: each move
  waits for the next report, and only the lost node's six peers can send. It has since been made [four times as fast](changing-members.md).
- **Bulk load.** `zonedb-bench set-up workloads/driftmere.toml` on 12 nodes founds, publishes and loads 20.2 million rows in 21 s. The loader had more than a core's work in that time, making the rows included.

## A wrong fix

If a replacement was lost too, and the only spare node was the one that it had replaced, the group stayed short for ever. The first fix gave that node a fresh
replica and let it delete its old one, reasoning that two voters were left. But the lost replacement may have been promoted already, and then two of *four* are left.
The simulator found that within minutes. The node now keeps its replica.

## Left out

Replicas are counted, not weighed, but for those of [the busiest zones](scale.md#the-whole-world). Nodes were taken to be alike, until they were [weighed](weighing-nodes.md).

## By processor time

Load was counted in transactions, so a zone that computes much and commits little was taken for an idle one. With 40 long searches a second in one of nine zones, a neighbour stayed on its node.

A writer now reports the time that each zone's requests and logic have taken, which the node measured already for fairness. The directory adds 10 µs for each transaction, for the replication and the feeds
that a node cannot time by zone. A follower counts 3 µs a transaction and none of the logic. The thresholds are the old ones at 10 µs a transaction.

The report has a total and not the node's decaying average. An average starts at zero on a new writer, so a zone would look light just after each move. With totals, the directory keeps the old rate until the new writer has reported twice.
An idle zone's total is dropped, so that it adds nothing to the report. A first version had two bytes for every replica, and a second counted a waking zone one report late, which moved writers under an even load.

On three real nodes the computing zone now gets its node to itself. Its neighbour's p99 was 130 ms before and 56 ms after, against 24 and 26 ms on another node. That is one pair of runs on a very busy host.
