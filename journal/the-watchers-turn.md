# The watcher's turn

## The problem

The wait for the watcher's turn is [the largest phase of a view](where-the-time-goes.md). `world.toml` missed its median of 50 ms and its p99 of 100, although a tick of 72 and a way of 16 should meet the second.

## How it was measured

One `tuning` build of `e04fb034` with a switch for each change ran on a quiet machine of 32 cores, with the checker on. The switches changed every 7 s within one run, and each setting came twice, about a minute apart. A figure covers the last 5 s of its turn.
`world.toml --gateways 9` ran at `--scale 0.93`, which leaves a plain build as busy as the shipped one is at full scale. The nodes were 78 to 87% busy in the first pass and 82 to 89% in the second, which is why the second is mostly worse. So differences of a few milliseconds in a p99 are noise.

## Who was late

- **The onlookers.** They are 2% of the players and make up to 45% of the timed views. Their p99 was 132 and 138 ms, against 96 and 107 in the country. They waited 20 ms for other zones to close, and the country 2.
  A turn finds a change that some zone holds back, asks for a closing, and leaves the change to the next turn. A stream that follows far keys meets that in most turns.
- **The fullest thread.** The nine had 2,500 to 4,000 clients. The one with 4,000 was 95% busy, had rounds of 84 ms and held 40% of the slowest views. The directory spares a thread that copes, since hand-overs delay players too.
- **Not the town.** Its p99 was 89 and 97. It is late only in the runs in which its thread is the fullest.

## Each change

Times are in milliseconds, with one figure for each pass. Every row but the first has the second row's change too.

| `world.toml` | View p50 | p99 | The onlookers' p99 | Gateways' mean load, % |
|---|--:|--:|--:|--:|
| Before | 51, 54 | 104, 112 | 132, 138 | 82, 82 |
| **An interrupted lane keeps its share of the tick** | 51, 57 | 100, 118 | 129, 139 | 80, 82 |
| **A tick from 54 ms,** between 80 and 92% busy | 47, 54 | 99, 106 | 125, 131 | 88, 89 |
| Second turns after a third of the tick, except above 92% busy | 50, 57 | 92, 118 | 107, 137 | 80, 87 |
| **Second turns after a fifth of the tick, at any load** | 49, 53 | 93, 101 | 97, 101 | 82, 82 |
| The shorter tick, and second turns except above 92% | 49, 47 | 104, 94 | 130, 118 | 88, 87 |
| A tick that shortens up to 88 to 98% busy, and second turns | 56, 47 | 126, 106 | 125, 106 | 94, 92 |
| A beat of 2 ms in place of 4 | 50, 50 | 98, 98 | 128, 129 | 83, 83 |
| That beat, the shorter tick, and second turns except above 92% | 51, 51 | 104, 116 | 124, 138 | 90, 91 |

| `sparse.toml --gateways 4`, one pass | View p50 | p99 | Gateways' load, % |
|---|--:|--:|--:|
| Before | 51 | 103 | 61 |
| Second turns after a third of the tick | 42 | 97 | 61 |
| After 0.15 of it | 33 | 86 | 61 |
| After a quarter, with the shorter tick | 39 | 81 | 61 |

### Second turns

A turn that leaves a change which was mirrored over a fifth of the tick ago earns one more, as soon as the zones have passed that change (`gateway/src/second_turns.rs`).
[We had rejected that](sparse-worlds.md#not-built) because it doubles the frames wherever most turns leave something unclosed. The age is what prevents this: in a busy world nearly every turn leaves a change, but one that came a few milliseconds ago.

We first gave a full thread no second turns. That took them from just the threads whose views were late. A full thread now gives one for every eight turns of its sweep, which is several times what the onlookers need.

At first a client could be listed twice among the second turns that were due. A group took all its members for being at its window's start, and so sent that client the same changes again (S3). The group no longer assumes that, and the list has each client once.

### The tick

The tick's ceiling is 54 ms while the thread and its edges are under 78% busy, and 72 from 90% on. That is a little more careful than the setting that was measured, since the last tenth of a core bought a longer tail.
`longest_tick` stays at 72, and lateness, crowds and the queue of logins still go by it. The price is 6% of a core and 2% more bytes.

A thread that fills its room looks as busy as one that has none, so its report to the directory leaves out what the lower ceiling costs, which is an eighth at most.
We first had the directory discount every short tick by up to a tenth. That also moved its thresholds for threads whose ticks had always been short, and its model of a rolling restart then moved too many players.

### Interrupted lanes

A crowd's lane ends after 1 ms of work. Its rest was due at once, and then took a whole lane's share of the tick again. A prompt thread so made needless frames for its crowds, and a busy one gave them rounds of over a tick. The run shows no gain beyond its noise, and the test shows the rounds.

### All of them together

This is `world.toml --gateways 9 --scale 0.93`, cut to 22 s, by turns in `tuning` builds. The later one is near `f12ec621`, and so also has the other work on closings and groups. The host was slower than above, and the gateways were full.

| Build | View p50 | p99 | The town's p99 | The onlookers' p99 | Stolen, % |
|---|--:|--:|--:|--:|--:|
| `3770dccc` | 61, 60 | 135, 142 | 152, 155 | 153, 161 | 7.4, 1.2 |
| After | 56, 52 | 115, 105 | 127, 107 | 119, 113 | 3.0, 0.6 |

**Those runs still miss the three bounds.** What stands in the way is the fullest thread, which had about 3,900 clients where the mean is 3,100, and rounds of over 80 ms.

## Not kept

[The patch](the-watchers-turn.patch) has all the switches, and applies to `e04fb034`.

| Idea | Why not |
|---|---|
| A beat of 2 ms on a full thread | It gains about 2 ms for 2% of a core, which is no more than the tick gives for as much. Together they filled the threads |
| A postponed client rejoins its edge's line at once | In `capacity.toml --scale 0.72` with six edges, the p99 went from 186 and 183 to 180 twice, and with five from 251 and 212 to 247 and 229. The gateways were 98% busy, because clients who wait for their edges are served edge by edge, in groups a fifth as large. The edges' windows had to grow first |
| Turns timed by the arrival of their zones' batches | By reasoning. Nodes' rounds end together, so all groups would want the same moment. Threads and edges that are 85% busy need nearly the whole round to write those frames, and the gain is at most the idle 15% of half a round: 1 ms here, and 2.4 with rounds of 32 ms |
| Asking for closings ahead of the turn | By reasoning. It reads every group's mirrors twice, and gives the bound that second turns give only to those who need them |
| Answers that wait for the next frame | They are an eighth of the writes, so the tick could be 9 ms shorter. But an answer would take up to a tick, against its bound of 50 ms |
| A frame with each answer | By reasoning. It adds two turns a second at random, which takes 2 ms off the mean and nothing off the p99, and each is a group of one |

## Tests

`gateway/tests/gateway/second_turns.rs`, the sweep's test of interrupted lanes and the tick's test of a large thread each failed with their change taken out.
Three tests in `gateway/tests/gateway/crowds.rs` pinned a tick of 72 ms on a thread that was under 78% busy. They now expect 54 there, and two of them 72 on a fuller thread.

In the simulator's focus `slow-hosts`, seeds 7000 to 7015 moved a client 0.8 to 2.7 times before these changes, and 0.7 to 3.0 times with the shorter tick alone, where seed 7003 passed the limit of 3. That led us to the discount in the report.
