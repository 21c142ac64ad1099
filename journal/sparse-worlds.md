# Why a sparse world is dear

## The problem

`sparse.toml` has 10,000 players in 2,000 zones, on six nodes and six gateways. At `b139048b` its p99 from call to view was 185 ms, where `world.toml` has three times the players on as many cores.

| Cause | How we knew |
|---|---|
| **Two ticks.** A turn finds a change that a quiet neighbour holds back, asks for a closing, and sends the change at the next turn | The oldest change waited 106 ms for its frame, at a tick of 72 |
| **Closings.** Any change in a zone made all its streams close their other zones | The run had 2.9 transactions for each measured call, and 4.4 with a short tick |
| **Nothing shares an entry.** Each transaction is a Raft entry of its own, in a replica whose memory is cold | Nodes spent about 90 µs on each, for three replicas. Their profile is flat: advancing replicas takes 28%, Raft's messages 14%, and running requests only 12% |
| **Mirrors.** Five players pay for a zone's mirror, and a teleport opens up to four | A thread had 500 mirrors for 1,670 players |

## What was changed

- [The tick follows the room](quiet-worlds.md). Here the gateways have some, so two ticks take about 45 ms.
- **A group closes no zone for a change that none of its members can see.** It tests the changes beyond its cut as its window would. The others are passed after a second, as before. Streams that are not parked still close for any change.
- **A brisk zone gets a fifth of the tick to pass a stamp by itself.** That does nothing for a sparse world, but saves nearly all closings of a busy one.

The runs were on an idle machine of 32 EPYC cores, cut to 15 s, with the checker on. None broke a promise. The last two rows ran by turns, and the last also has a first rule for brisk zones, which no zone here should meet. Transactions include those of loading and warming up, and each run measured 270,000 calls.

| `sparse.toml` | View p50 | View p99 | Ack p50 | Thousands of transactions |
|---|--:|--:|--:|--:|
| Before | 97 | 185 | 12.8 | 788 |
| The tick | 53 | 105 | 18.0 | 1,198 |
| With groups (`1048cd48`) | 53, 50, 49 | 111, 93, 92 | 19.0, 18.0, 17.5 | 1,201, 1,246, 1,261 |
| No closings for unseen changes | 40, 40, 37 | 75, 71, 71 | 12.8, 13.3, 11.7 | 891, 892, 913 |

Three runs of the whole 30 s, with the final rule and just before its rebase to `8d524b7d`, had p99s of 97, 81 and 78 ms.

**With four gateways and eight nodes it misses:** the p99 was 174, 171 and 152 ms. Those gateways are 65% busy at the longest tick, so they cannot shorten it, and a change still waits for two.

## How brisk is brisk

The rule is the number of transactions that a zone makes, on average, within the patience of 14 ms. This is `capacity.toml` with 3,300 players at 45 a zone, which make about 90 transactions a second there.

| Rule | View p99 | Thousands of transactions | Nodes' cores |
|---|--:|--:|--:|
| Never | 91.0, 90.0 | 148, 149 | 2.24, 2.20 |
| **At least 2** | 87.7 | 150 | 2.27 |
| At least 1 | 94.7, 92.9 | 144, 146 | 2.24, 2.20 |
| At least 0.5 | 94.4 | 137 | 2.21 |

A second run of the rules 2 and 0.5 had p99s of 296 and 301, while the host withheld a quarter of the processor time. Three runs by turns on a quieter host had 92.4 to 93.2 ms with the rule 0.5, and 85.6 to 88.1 at `1048cd48`.

So patience with slower zones buys 2 to 5% of the nodes' time for about 5 ms, and we kept 2. In a replay of the usual density, with 390 transactions a second in a zone, the requests fell from 649 a second to a few.

We had guessed that patience is free at a long tick, since the stream that asks has its next turn only 72 ms later. But its closing also serves the streams whose turns come in between.

## Not built

- **Asking ahead of the turn.** A second pass, a third of a tick ahead of the sweep, would cut two ticks to one and a third. It is the cure for the case with four gateways, at the price of reading each group's mirrors twice.
- **Waking a stream when its closing comes.** That gives the same bound, but doubles the frames wherever most turns leave something unclosed. It has since been built [for old changes only](the-watchers-turn.md#second-turns).
- **Closing up to the latest stamp of any mirror.** One closing would cover more, but one zone's fast clock would reach all the zones of a gateway.
- **One entry for the closings of many zones.** That is what would make nodes cheap here, and it needs shards that share a log.
