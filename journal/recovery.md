# Recovery without a storm

## The problem

After a power cut of 10 s, a world of 400,000 players never came back ([peak-1](bugs/peak-1-world-does-not-return-from-a-power-cut.md)).
Gateways asked for more snapshots than they could take, gave them up as silent, and asked again.

The rule for the whole kind: the work of recovering is bounded, and work that is making progress is never thrown away for a timer.

## The options

A prototype with a switch for each rule was run on one machine, with 3,000 players, 300 zones and two gateways of four threads that had been 60% busy.
The world needs 540 mirrors. Each row is one run on a busy host, unless it says otherwise, so 5 s is noise. "Back" is from the last node's start to 90% of the frames.

| Rules | Streams behind | Back, s | Snapshots begun / finished |
|---|--:|--:|--:|
| None | 2,110 | over 40 | 16,148 / 2,124 |
| No feed is given up after 1.5 s without news | 849 | over 40 | 9,947 / 2,046 |
| That, and no node is given up while the gateway is behind with its input | 0 | over 40 | 8,891 / 2,125 |
| A window of two snapshots a thread | 0 | 40 | 2,829 / 1,381 |
| Each tile goes to a drawn gateway while the map names no live one | 1,902 | over 40 | 13,412 / 1,493 |
| A new thread waits for the directory's plan, twice | 342, 0 | over 40, 35 | 5,190 / 1,621 |
| The wait, and a window of two | 0 | 25 | 854 / 782 |
| The wait, and a window of eight | 0 | 25 | 924 / 792 |
| The wait, a window of four and no timer of 1.5 s, twice | 0 | 25, 30 | 832 / 750 |
| The rules below, but for the wait and the directory's succession | 0 | 35 | 4,605 / 1,516 |

Any draw fetches the world twice, once where it is drawn and once where it is planned. Guessing that the gateway is behind kept a dead node for 3 s, so that rule lost.

## The rules

| Rule | Where | Why |
|---|---|---|
| A thread has four snapshots under way, and two from one node | `gateway/feeds/fetches.rs` | This bounds the input, and so the delay of pongs. The old limit was eight for each node, which is 4,320 for six threads and 90 nodes. Tries at silent nodes take no room, so stopped shards hold up no others |
| A feed is given up only with its node, or after 10 s | `gateway/feeds/reading.rs` | A node answers every renewal, also of a feed that it has lost |
| A queued snapshot that nobody wants is dropped at once | `gateway/feeds/mod.rs` | Idle mirrors go a sixteenth at a time, since freeing them is costly. Those without a mirror took the turns of wanted ones meanwhile |
| A new thread with over 32 clients fetches no zone while the map names only dead gateways, for 20 s at most | `gateway/first_plan.rs` | Each zone is then fetched only where it will stay |
| The edge's word decides which gateways are usable, and not the map's list | `gateway/connection/steering.rs` | The first gateways that a directory listed got everybody |
| New gateways inherit the lost ones' regions, all at once | `directory/regions/succession.rs` | See below |
| A directory that hears under half of the nodes leaves the regions alone | The same | A rack that was cut off with the directory gave the whole world to its own two gateways, and the others obeyed when it came back |
| A gateway that is loading is not judged | `directory/regions/excuses.rs` | The directory cut such a gateway's share to a fifth, and its zones then needed new snapshots. With gateways 80% busy, the prototype took 55 s without this rule and 40 s with it |

The prototype had no succession, and its 3,000 players hid the need. The directory moves 5% of the clients a second, or 1,000, and it did so for the zones of dead gateways too.
A large world would have had a third of its plan when the gateways' 20 s were over. A fresh cut would rest on the clients that happened to be back, while the old regions were made for all of them.

The prototype also held clients one by one, and told them nothing. Now `Feeds::want` starts no mirror, so a held stream is one that waits for a mirror, and is told that it is stalled like any other.

At first every new thread waited, however few clients it had. The simulator's seed 91000006 of `shared-outage` then broke L2 and ST1 with seven clients, whose wait saved nothing.

The wait at first lasted its 20 s for a stopped directory too, and L3 was given an exception. That was taken back. But a thread cannot simply fetch whenever the directory is silent, since after a power cut it is silent for seconds.
No zone commits then either. So a thread waits while none of the zones that it probes has committed, or while new maps keep coming, and a directory that owes a plan makes an empty change twice a second.

The first try at the excuse had no new message: a loading gateway was to report no work and no delays. But an idle gateway near its nodes reports just that.

## With 200,000 players

One run of `workloads/whole_world_recovery.toml` at half scale had the rules above, on nine gateways of six threads, and a power cut of 10 s. The world came back, and no promise was broken.

| Seconds after the start | 10 | 20 | 30 | 45 | 55 |
|---|--:|--:|--:|--:|--:|
| Stalled streams | 118,595 | 47,787 | 12,088 | 1,467 | 9 |

1,055 streams were reset, since the outage and their wait passed the retention. A roll took 23 s a gateway, refused up to 1% of the calls at its first two stops, and reset 14 streams.
The threads were 100% busy until their queues were gone, so the window was not the limit. Four things made needless work. The first is from reading and a test, and the others show in the run's figures. They were changed together, so their single gains are not known.

| Waste | Change |
|---|---|
| A node adds to a snapshot's past as much again as was asked for, by the age of its entries. After a restart all are equally old, so it sent its whole log | The extra is also bounded by positions and stamps |
| About four snapshots were taken for each mirror. A queued one kept the past of its first client, so those who needed more took another | It takes the longest past that is wanted by its turn |
| 5,400 of 9,500 mirrors were of far zones, each for a few clients, and they shared one queue with the threads' own | Far zones go last |
| Regions were inherited in the order of ids. Three slow hosts that had carried 12,000 to 14,000 players got 26,000 to 28,000, and held the tail | Each goes to the same thread at the same address |

## In the simulator

`--focus blackout` gives each gateway one intake for all its nodes, in which a snapshot takes 100 ms. It cuts the power of all servers of a world of 108 zones, and starts the directory last.
A seed fails if a stream is still stalled 18 s later, or two snapshots were sent for each mirror that is kept. With the old rules planted (`FetchAllAtOnce`), all three seeds of its test fail.

On real processes, the world of 3,000 players above finished 630 snapshots for 487 mirrors. It asked for 1,658, but the others were tries while the nodes could not serve yet.

## What it costs

- If every gateway restarts at once in a world with regions, the streams of a thread with over 32 clients wait for the directory. With a running directory that is about 3 s from a crash, since it must first find the old ones silent, and up to 10 s more if fewer come back than there were.
  A stopped one costs a round trip to a zone, or up to a second if it stops during the wait.
- A thread that takes over many zones gets four a round trip. At 80 ms from its nodes, that is 50 a second.
- If most gateways die together, the survivors keep scattered regions for 5 s longer.
- A gateway that is truly slow while it loads keeps its zones for up to 40 s.
- The excuse needs the message `GatewayLoading`, and so cluster version 4.
