# A call's stages, and what grows with a cluster

**Problem.** The large runs' slow seconds were never traced, because nothing timed the queues and links between servers. And we did not know which costs for a player grow with the number of servers.

## Timing each stage

No stage compares two machines' clocks.

| What | How | Cost |
|---|---|---|
| A queue | From its length after items come and after they leave | A reading of the clock for each batch |
| A link | A probe and its echo ride on writes. The echo says how long it waited for its write | 16 bytes each way, four times a second |
| A call at an edge | One call in 32 is timed to its answer | A hash table entry for that call |

Histograms had buckets that doubled and an estimated sum, so one stage's mean could not be taken from another's. They now have exact sums. We did not send a trace along with each call,
since that changes every message on its way. So the stages show where time goes, but not which stages one slow call met. The cost was not measured apart.

The first version hung the tests' relay, which reads frames and took a probe for one of 4 GB.

## Packets between gateways and edges

A channel joins one thread of an edge to one of a gateway, and each turn made a packet for each channel that had a record. With a hundred edge threads that is nearly a packet a record.
The hub then held those packets for up to 5 ms, to bound its writes. These are 8,000 players at the whole world's density on one gateway of two threads, in one run each on a busy host:

| Edge threads | Bytes from edges, a call | Bytes to edges beyond the frames' changes, a frame |
|--:|--:|--:|
| 3 | 59 | 44 |
| 102 | 106 | 73 |

A gateway's thread now fills its packets until just before the hub's next write. Its writes to nodes grew with the nodes too, and are now paced like those to edges.
This is `world.toml --scale 0.4` for 20 s, with 12 nodes, a gateway of three threads and 34 edges of three, unpinned on 32 cores. There were three runs each, by turns:

| | Before (`00a78a63`) | After |
|---|---|---|
| The gateway's writes a second | 11,847, 14,350, 15,229 | 12,079, 12,477, 12,882 |
| Edges, µs a player-second | 618, 626, 607 | 587, 585, 566 |
| Gateway, µs a player-second | 212, 222, 226 | 220, 225, 227 |
| Call to answer at the edge, mean ms | 21.6, 17.5, 16.3 | 18.4, 17.6, 16.2 |
| View p99, ms | 112, 104, 102 | 93, 94, 117 |

So edges gained 6%, and **the gateway gained no processor time**, which we had expected it to. The pause cost no latency that these runs can show. What the change buys is a bound, which no run on separate machines has yet tested.

## 2,000 zones

This is `skeleton.toml` with 1,000 players, measured for 10 s on nine cores, in one run each. Every process has one thread, and figures are medians over processes. No promise was broken.
The last column has 20 million rows and the whole world's rate of teleports. Its rows loaded in 22 s into a file system in memory.

| Nodes, gateways, edges | 12, 4, 4 | 48, 16, 16 | 12, 4, 4 with the rows |
|---|---|---|---|
| Links of each | 23, 22, 4 | 66, 94, 16 | 21, 22, 4 |
| Feeds of a node and of a gateway | 318, 453 | 92, 152 | 302, 402 |
| Writes a second to servers, of each | 1,219, 1,666, 498 | 432, 1,120, 382 | 1,201, 1,733, 511 |
| MB a second between all servers | 2.9 | 4.2 | 6.2 |
| The largest node and gateway, MiB | 70, 49 | 63, 54 | 1,012, 879 |

Links grow with the processes, while each process's feeds and writes fall. The 80 processes were short of processor time, with a view p99 of 601 ms, so they batched more than they otherwise would.
30 of a gateway's 94 links are to other gateways, for its own edge.

## The directory

`cargo run --release -p zonedb-directory --example growth` plans for 2,000 zones for 30 s of virtual time, and times 20 rounds. This is one run on an idle core. There are two rounds a second.

| Nodes | Gateway threads | Map, kB | All deltas, kB | A round, median ms | Longest |
|--:|--:|--:|--:|--:|--:|
| 12 | 8 | 36 | 19 | 1.8 | 4.3 |
| 48 | 48 | 39 | 22 | 2.5 | 2.8 |
| 700 | 300 | 72 | 31 | 11.3 | 14.5 |

The map is without its game. At 1,000 processes the directory needs nodes of its own, and at the whole world's 100 it does not. We changed nothing here.

## Nodes alone

These are `action.toml` and `capacity.toml` for 20 s with no query but the inventory, on 32 quiet cores. Moves stand in for the calls that need a view. Times are in milliseconds, and quantiles are the ends of buckets.

| | Runs | Calls a second | Cores busy | Run to commit: mean | p99 | Sync: p99 | p99.9 | A turn: p99 |
|---|--:|--:|---|---|---|---|---|---|
| `action` | 4 | 208,000 | 5.0 to 5.1 of 6 | 6.1 to 6.7 | 16 to 25 | 2 | 6 | 3 |
| `capacity` | 2 | 94,000 | 2.7 and 2.8 of 3 | 12 and 20 | 49 and 66 | 3 and 4 | 6 and 16 | 12 and 16 |

**Six cores carry `action`, and three do not carry `capacity` with a short commit.** The loop is the limit, and not the disk. So we left the six syncs of a new log file as they are,
since preparing that file beforehand changes what a crash can leave.

A profile of the loop at 60,000 calls a second in 240 zones, on a busy host, is flat. Requests take 28%, of which the script runtime is 13. Advancing replicas takes 30%, of which followers' applying is 9.
Peers' packets take 11%, socket writes 6% and feed snapshots 6%. Copying takes 6% over all of those, and no one place has more than 0.6.
Prefetching the next replica and its shard took the four functions that wait for them from 4.3% to 3.7%, in one pair of runs whose code also differed otherwise. We did not keep it.

## What still grows

- Every edge thread has a channel to every gateway thread, with 20 heartbeats a second each way, and each turn looks at all of a thread's channels. A gateway's own edges have them too, even with no clients.
  102 edge threads, 48 gateway threads and 48 nodes never formed a cluster on 22 cores that builds were also using. We did not find out how much of that was those heartbeats.
- An edge still makes about one packet for each call.
- A gateway still has a link to each node that it has used within a minute, and a far zone is still not sifted by a query's filter.
- A starved gateway does more work the further it falls behind. In one rehearsal of `power_cuts.toml --scale 0.02`, gateways got a tenth of a core each at a load average of 180. They fell behind before the first fault,
  came to mirror all 300 zones, and took 28 MB a second from nodes for 160 commits. The checker found S5 and L1 broken, since streams never caught up.
  On nine free cores the same load, without faults, needed 22% of a core on each gateway and kept every promise.
