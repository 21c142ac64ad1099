# Shorter waits in a node

## The problem

Among [400,000 players](where-the-time-goes.md), 80 ms passed between a gateway sending a call and the change reaching a mirror. The median node had 23 writers, 8,600 calls, 920 entries, 210 syncs and 4,160 writes a second.
Its rounds were 32 ms in 60% of the samples and 16 ms in nearly all the rest.

One machine cannot run such nodes. It has too few cores and no slow network, and beside builds `world.toml` had a median acknowledgement of 233 ms.
So `crates/node/examples/rounds.rs` runs real node cores and their load controllers on a virtual clock, where each request, entry, write, read and sync has a price. We set the prices from that run's counts and threads' times.
**All figures below are the model's,** unless they say otherwise. It has 27 nodes on nine machines, and no gateways' queues. Two seeds differed by up to 0.3 ms in the means, and 4 in the p99.

| Means | Read to run, ms | Run to commit | Proposal to commit | Held for the link | Round | Entries a second | Syncs | Writes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The real run | 19.9 | 27.0 | 17.4 | 3.6 | 26 | 920 | 210 | 4,160 |
| The model | 15.6 | 24.5 | 14.7 | 5.0 | 28 | 870 | 206 | 3,200 |

## How many rounds a call waits for

It should wait for half a round, an echo, its run and a commit. It had three more waits.

- **Its reply and its feed** waited for up to half a round. A round's entries commit within a few milliseconds, but the first of them earned the pause, and the others sat it out.
- **A whole round,** if the first slice after the echo did not reach it. The node proposed after that slice.
- **A rest of 1 ms between turns,** at five steps.

And a node asked its jury three times in a round of 32 ms, not once. At 8,600 calls a second the rule of 128 requests fires after 15 and 30 ms, and each ask went to all eight machines.

## Each change

*To view* runs from the gateway's sending until a reader has the change and a neighbouring zone's batch that passes it. *Work* is the share of the node's core. Each row adds to the one before.

| | To view, mean ms | p99 | Writes a second | Of them to gateways | Asks | Work |
|---|--:|--:|--:|--:|--:|--:|
| Before | 58.8 | 88.2 | 3,200 | 793 | 657 | 79% |
| A pause of 0.2 ms for each write to a gateway, and early asks without spares | 54.4 | 82.9 | 3,168 | 1,181 | 411 | 78% |
| Proposals wait for the rest of the round's calls | 53.3 | 79.2 | 3,195 | 1,194 | 410 | 78% |
| **Turns 0.5 ms apart, until the node is nearly full** | **51.4** | **75.7** | 3,145 | 1,167 | 406 | 79% |

With slightly lower prices, the pause alone gained 3.7 ms for 330 more writes. The early asks, together with the wait for a round's calls, gained 0.7 ms and saved 290 writes. That wait alone gained nothing there, since a round's calls then fitted one slice.
The gateways get half as many packets again from nodes, which the model does not price.

A cluster of up to eight nodes may now choose rounds of 12 ms, where it went from 8 to 16. With the load of `world.toml`, that alone took an answer from 15.3 to 13.6 ms.
All the changes together give 14.2 there, since more turns make the node busier. At 60% of that load they give 9.4 in place of 10.8.

**One real run of 400,000 players** followed, on hosts that stole 12.6% of the time where the earlier ones stole 3.4%. Replies and feeds were held for 0.19 ms in place of 3.6, and the median node made 4,040 writes a second for 9,500 calls.
But a round trip between nodes took 21 ms in place of 13, and the way from the gateway to the mirror took 106 in place of 80. So that run confirms only the shorter hold, and **shows no gain overall.** We put the loss down to the hosts, and have not shown that.

## Safety

No change touches what may be run, stored or sent. Each alters only *when* something happens that was already allowed at any time.
A request still waits for `Time::is_echoed`, whoever is asked. A writer's closing takes its timestamp when the batch is proposed, however late that is. Messages for gateways are made only after their commit, and keep their order.
An early ask that meets a dead member is covered by the round's own ask. If no request follows, it counts as late a round after that round's end, and all jurors are asked. So such requests wait for up to two rounds, once.

## Not kept

[The patch](shorter-waits-in-a-node.patch) has switches for the first, second and last of these, and for the release's rounds. It applies to `61e53b5c`.

| Option | To view, ms | Why not |
|---|--:|---|
| Asks ride on appends, and echoes on their answers | 55.8, against 51.4 | The asks go, but a call then waits for a whole commit in place of an echo. Rounds follow each other without a rest, so work rose to 86% and the writes did not fall |
| One steady round on all nodes: 16, 20, 24 or 32 ms | 52.8, 50.3, 50.3, 51.5 | The optimum is flat, so flapping costs at most 1 ms. Nodes would have to agree on the length |
| Any multiple of 4 ms, chosen by each node | 55.4, against 53.3 | Rounds then no longer end together |
| Half the idle time in a round | 52.6, against 53.3 | Work rose from 78 to 85%, and the real nodes were idle for only 15% of the time |
| Requests run for 1.5 ms a turn, not 5 | 54.0, against 53.3 | No gain |
| A third of the heartbeats to mere jurors | 53.7, against 53.3 | It saves 140 writes and no time, and would age the clocks' readings |
| Rounds of at most 12 ms in a small cluster | An answer in 13.2, against 14.2 | A node would call itself full at a lower load |

We did not prepare the next log file, since [the estimate of 0.3%](one-wait-a-call.md#not-kept) stands. In the real run a sync's p99 was 8 ms, and two other replicas commit meanwhile.
Nor did we move the planner off the node's thread. The node with the most long turns, which we take for the directory's, had 128 of over 33 ms in the whole run. The median node had 9.

## Why acknowledgements in `world.toml` became slower

We expected the nodes, whose rounds may now be 16 ms where release 0.4's were 12. But in the model the release's rules answer in 15.7 ms, and their successors in 15.3.
It was the gateways. Since [the beat](quiet-worlds.md), a full thread made frames for 4 ms and then wrote them for as long, before it looked at calls or replies. The release made frames for 0.6 ms.

These are **real processes,** by turns, with priority over the builds on the same machine. Each run measured 8 or 9 s.

| Frames are made for | Ack p50 | p99 | View p50 | p99 | Frames a second |
|---|--:|--:|--:|--:|--:|
| **7,980 players of `world.toml` on two full gateways** | | | | | |
| A beat | 19.4, 22.7 | 47, 51 | 76, 77 | 168, 171 | 89,800, 82,700 |
| 0.6 ms | 6.7, 6.8 | 18, 28 | 51, 55 | 115, 184 | 94,500, 86,200 |
| **`slice.toml`, behind three full edges** | | | | | |
| A beat | 13.2, 13.1 | 34, 30 | 74, 72 | 189, 179 | 207,700, 218,000 |
| 0.6 ms | 11.3, 11.0 | 63, 44 | 91, 82 | 251, 199 | 165,000, 184,000 |

So a thread takes the short share only while it has clients of its own. The nodes of the first runs had a quarter of `world.toml`'s load and took 1.3 ms, so the whole workload will not reach 7 ms.
We did not find why full edges write fewer frames after short shares. A share longer than the beat might gain there, and was not tried.

## What stands in the way

Of the model's 51 ms, six hops take 21, the wait for a round 15, a sync 2 and the neighbour 3. The other 10 are the call's run and waits for turns.
Shorter rounds need a cheaper round. One costs about 6.5 ms: 2.8 for its entries, 1.7 for syncs, 1 for gateways and 0.8 for appends and their answers. A profile of 36 real nodes with 1,000 zones had no function of ours above 0.8%.
The echo takes about 9 ms, and only [a weaker promise](acknowledgements.md#the-echo-cannot-overlap-the-commit) would remove it.
