# Waits that follow the room

## The problem

Four waits save work under load: the gateway's tick, the gaps between closings, the node's round and the gateway's beat. The first three were set by counts or constants, so a small world paid for them too.
With 1,000 players on eight cores, a view took 30 ms at the median while the gateways were 20% busy. The fourth did not exist, and a gateway of 4,000 players spent a fifth of its time on 2,000 turns and 8,000 writes a second.

## The rules

- **The tick** is 25 µs for each active connection while the thread and its clients' edges are under 40% busy, and grows to the former 250 µs at 70%. The 25 µs bound a thread to 40,000 frames a second, so a full thread keeps its 72 ms however cheap its frames become, and its clients get no more bytes or packets than before.
- **The gap between closings** is a third of the tick. A stream of up to four zones rests for at most a tick.
- **The beat** is a 32nd of the tick, and 2 ms at most. It stretches the limit on wake-ups that workers already had, which lets eight in a row pass.
- **A round** needs 0.5 ms of idle time in a cluster of up to five nodes. That grows to the former 1.5 ms with 12 peers, or at 75% busy.

So the gateway has one controller, and it has no memory but an average. An integrator was rejected on paper, because edges report their load with a lag.

## Each change by itself

One build with a switch for each change ran on an idle machine of 32 EPYC cores with one disk, two clusters at a time, once for each row. Times are in milliseconds. `quiet.toml` was cut to 8 s, and each row adds to the one before.

| `quiet.toml` | 1,000 players: view p50, p99 | Frames a second | Gateways' and nodes' cores | 100 players: view p50, p99 |
|---|--:|--:|--:|--:|
| Before | 29.9, 58.3 | 19,700 | 0.99, 1.67 | 5.7, 25.4 |
| The tick | 6.4, 15.2 | 66,200 | 2.27, 1.67 | 5.8, 26.2 |
| The closings | 6.9, 12.4 | 67,200 | 2.55, 1.81 | 5.2, 10.2 |
| Rounds from 0.5 ms | 5.7, 10.8 | 68,600 | 2.87, 2.26 | 4.8, 9.8 |
| Not kept: ticks from 1 ms | 5.4, 9.6 | 69,800 | 3.01, 2.25 | 4.6, 8.3 |
| Not kept, in its place: rounds from 0.25 ms, and ticks that grow from 60 to 90% busy | 5.2, 9.0 | 69,500 | 2.95, 2.38 | 4.6, 9.2 |

The price is the room that was there: twice the processor time, and 3.5 times the frames. `--shortest-tick` buys both back.

| `capacity.toml`, shrunk to 4,000 players on one gateway, at 55,300 frames a second | Gateway's cores | Its writes a second | Ack p50 |
|---|--:|--:|--:|
| Before, twice | 0.79, 0.80 | 8,195, 7,949 | 7.1, 8.3 |
| Writing only as a turn begins and ends | 0.81 | 8,125 | 7.9 |
| The beat alone | 0.64 | 3,658 | 9.3 |
| Both, twice | 0.63, 0.65 | 3,710, 3,626 | 8.2, 9.5 |

The beat takes off a fifth, for 1.2 ms. Writing less often within a turn gained nothing here, because the links' pacing was already the limit. It is kept for full gateways, whose turns have several slices.

With [fewer closings](sparse-worlds.md), three runs of 10 s had these figures, by turns with the commit before those:

| `quiet.toml` | View p50 | View p99 |
|---|--:|--:|
| 1,000 players | 5.3, 5.2, 5.1 | 9.5, 9.2, 9.1 |
| 100 players | 4.7, 4.7, 4.5 | 9.5, 9.3, 8.8 |

Three runs of the whole 20 s, just before a rebase to `8d524b7d`, are in [the manual](../docs/performance.md). They missed only a least number of commits, which we had set above what the players offer.

An acknowledgement takes 3.3 and 2.5 ms of the median. The rest is the neighbours' closing and the wait for a turn.

## A wrong guess

We first shortened every stream's rest between closings with the tick. In a quiet world one guest with 64 zones could then have made 9,000 commits a second, and the test of [that bug](bugs/x-closings-without-quota.md) failed. Only streams of few zones now rest less.
