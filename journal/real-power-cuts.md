# Real power cuts, with the new rules for disks

**The question.** What a node trusts at its start has changed: disks have versions, a replica can be doubted, and a stop can be witnessed.
Does a node whose machine really loses its unsynced writes still start by itself, and does every confirmed call survive, also when all nodes lose power together?

One machine cannot answer this. Killing a process there keeps the page cache and closes its sockets, so no write is lost and every peer is told at once.

**The smallest cluster.** A shard needs three machines of nodes. Cutting off a gateway's machine and an edge's needs two of each, and the bots need one that is spared. That makes eight.

## The runs

Both are `power_cuts.toml --tls --scale 0.06` on a plain release build of `55c4e469`: 3,601 players in 300 zones, on eight virtual machines with 18 cores. Gateways had `--shortest-tick=50`.
The machines were joined by tunnels with a round trip of 2 ms, and their speeds differed. The cluster was held for seven minutes.

| Faults | Checked | Promises | Calls that failed | Bounds met |
|---|---|---|--:|--:|
| A node's machine, a gateway's and an edge's are each cut off and lose power for 10 s | 843,936 transactions and 1,860,433 frames | None broken, and no reset | 0.09% | 6 of 9 |
| One node loses power for 10 s, and later all three for 8 s. Their disks are slowed just before, so that writes are under way | 779,759 transactions and 1,688,966 frames | None broken, and no reset | 8.9% | 4 of 9 |

**The answer is yes, in these two runs.** Every node started without an operator. We did not count the bytes that the cuts dropped.

## What was missed

- The two bounds on the p99.9 of views cover all groups, and were 15 and 29 s in the first run. The three `mobile` bots, whose links stall on purpose, made 0.18% of its samples, so they probably decide that figure.
- That does not excuse the gateway's loss. The worst five seconds had a p99 of 1,860 ms, so the bound of 800 would be missed without those bots. The one gateway that was left had to mirror the other half of the world at once, and 605 calls were refused for overload during the run.
- The slowest resume after the edge's silent loss took 2,937 ms, against 2,000.
- The bounds were not written for the loss of all nodes. While they were down, the edges sent clients away, which made 79,033 reconnects.
- Partitions without a power cut were not run.

## What real links add

An edge's link had a mean round trip of 2.8 ms, and a commit took 4.8 ms. The median call was answered in 14 ms, and the country's p99 from call to view was 88 to 120 ms outside the faults.
So at this size the wait for a frame is still most of the time. No larger world was run, because `capacity.toml` is [far from its bounds on one machine](capacity-runs.md), and more machines would only repeat that.
