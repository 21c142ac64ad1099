# One beat for a gateway's hub and threads

A hub with many links leads one beat for its threads. That gains 3 to 5 ms of the typical view and 5% of a gateway [on separate machines](speed-on-machines.md). With few links it lost 6 ms, so such a hub does not lead.

## The problem

A gateway's hub, its threads and its two sets of links each sleep by their own clock. [Among 400,000 players](reports/shipped-400k.txt) a message waited 2.2 ms from the hub to a thread, 2.2 back, 1.0 for a node's link and 4.7 for an edge's. A view meets most of those twice.

## The design

While its writes earn a pause of 2 ms, which takes 16 links, the hub leads (`server/src/workers/beat.rs`). It reads all links, wakes all threads, writes to nodes once they have passed on their calls, and writes to edges once their turns have ended.

- The beat is the longer of that pause and the threads' own, so there are no more packets than before. It replaces the threads' guess of when the hub would next write.
- The hub waits only for threads that were resting when the beat began, for half of a beat for their calls and three quarters for the rest.
- A thread that has had no beat for two of them goes by its own clock. One with clients of its own counts its own beats for that.
- The hub takes all waiting HTTP calls and reads both sets of links in each turn. It used to take one call, and then leave the nodes' links unread.

## The runs

These are `tuning` builds by turns, with the checker on, of `capacity.toml` and one gateway of three threads. The build with the beat still led whenever a thread's beat was 2 ms. Times are in milliseconds, and *waits* adds the means of the four above.

| | View p50, p99 | Waits | Gateway, µs a player-second | Stolen, or threads denied their cores |
|---|--:|--:|--:|--:|
| **32 edges, 12,000 players, a shared machine** | | | | |
| Before, calm | 52, 87 | 6.4 | | 16% |
| The beat, calm | 45, 79 | 3.0 | | 8% |
| Before, starved | 74, 144 and 76, 146 and 87, 191 | 8.5, 8.6, 10.1 | 122, 126 | 31%, 35%, 41% |
| The beat, starved | 70, 164 and 91, 200 | 7.7, 7.6 | 121 | 29%, 39% |
| **2 edges of 3 threads, 24,000 players, a machine of its own** | | | | |
| Before | 70, 129 and 97, 282 and 63, 107 | 4.5, 6.5, 3.6 | 107, 106, 106 | 14%, 27%, 6% |
| The beat | 66, 111 and 69, 127 and 69, 117 | 4.5, 4.9, 4.9 | 98, 101, 99 | 1%, 2%, 6% |

**With few links the beat loses.** Only the last of those three pairs had equal hosts, and there it cost 6 ms, although it halved the hub's writes. Threads that are 80% busy miss the hub's writes, and the frames of all reach an edge at once, where they waited 6.4 ms in place of 3.5.
We had expected it to pay on any busy gateway. The hub now leads only where it would pause anyway.

With many links it takes about 3 ms off the waits, where threads get their cores. Where they are denied them for a third of the time, a call that misses the hub's write waits for a whole beat, and the views are no better. So we first left it out, and let separate machines decide.
There the median was lower with the beat in all three pairs of 77,000 players, and in both runs of 400,000. The p99 showed no clear difference. All three of the smaller runs with it had over 100 streams that stalled on a shard, which made us suspect it. At full size there were as many without it.

Two of the six runs with few links broke a promise, one with the beat and one without, and their reports were not kept. One with 32 edges and no beat broke S3. Both builds had [second turns](the-watchers-turn.md#second-turns) that could list a client twice, and a group then sent it the same changes again. That has since been fixed. We take it for the cause, and these runs have not been repeated.

With the edges' former fixed window, the beat cost one full edge 15% of its frames in three pairs, since a window then went round once in two beats.

`peak_faults.toml --host-cores 3`, cut to 3,000 players and 62 s and with a tick of 72 ms so that hubs led throughout, kept every promise through its four faults. So did 400,000 players through theirs. The simulator has no drivers, and no test on real processes has enough links for a hub to lead, so only the beat's own unit test runs in CI.

## The edge's hub

It leads no beat. At full size its waits were 0.6 ms to the hub, 2.0 for the link and 1.1 to a thread. The second is the pause between writes, which a beat would keep, and the others are shorter than the wait for a beat.
