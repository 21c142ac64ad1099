# Cheap arrivals

## The problem

In the first run of 400,000 players, the slowest of 50,000 resumes took 20 s. Most of that was not the storm: edges had just [given up a live gateway](busy-is-not-dead.md), and half of all threads were late already.
A slice of that world with 4,400 resumes took under a second, at about 100 µs each. But `storm_tls.toml`, with 12,500 resumes on each gateway thread, kept its gateways full for 7 s.

All figures here are single runs on 24 cores of a busy machine. The storm is that workload's first, with a gateway's loss 8 s later.

## Where a storm's time went

| Milliseconds a second, on four threads | Before | After |
|---|--:|--:|
| Frames made alone, `try_frame` | 1,489 | 309 |
| Groups | 271 | 2,128 |
| Welcomes, with the planning of queries | 271 | 93 |

The columns are each run's first 2 to 2.5 s of the storm, from profiles whose stacks were cut at 6 KB, so they undercount. *After* has both changes below.

A resume must cost a welcome of about 15 µs, a search for the nearest K of about 25, and the frames that it has missed. Those cost a group 43 µs for each second, with all their overheads. So 3 s away should cost at most 170 µs.
Alone, each stream sifted all its zone's changes since it left. That grew with its wait in the queue, and it took about two frames.

## Two changes

| | Slowest resume, s | Resume p99, s | View p99, 5 to 7 s after the storm began, ms |
|---|--:|--:|--:|
| Neither | 8.1, 7.7 | 7.3, 6.9 | 3,103, 3,445 |
| Catching up in groups | 6.4 | 6.1 | 1,290 |
| No pauses at the edge | 5.3 | 4.2 | 427 |
| **Both** | 5.2 | 4.4 | 315 |

**Catching up in groups.** While the queue is 50 ms long, a resumed stream's first frame ends where it begins. That is an ordinary frame which has been cut short, so no client needs to know.
The stream is then parked, and its group's next frame brings the rest from one shared window. Newcomers are sorted by their token's shards as they come, and a member's start in a long window is found by bisection.

**No pauses.** An edge used to [withhold a newcomer's credit](edge-storms.md) for 280 ms after each frame in a storm. That dates from before groups. Each pause unparked its stream, whose next frame was then made alone, so the pause is gone.

With both, the edges are 90% busy, and the bound of 3 s is still missed. Handshakes and writes at the edges are the next thing to measure.
The busier edges also rebalanced a few hundred clients, which that workload counts as reconnections.

Sharing one encoded catching up was not built. In a crowd with a nearest K no two clients get the same ops.

## Those who leave

A closed or unparked client split its group until the sweep was next sorted, which takes two rounds. A late thread in the large run had two frames to a group.
A group now passes over such places. When a quarter of 500 players leave and another quarter are unparked, a round had 189 groups against the usual 19, and now has at most twice the usual.

## A standby's mirrors, which lost

A mirror of a zone with 9,300 rows cost a thread about 7 ms and 2 MB, and half of that time was fresh pages. That is most of a failover's work.
Until the map changes, a standby takes its new clients' zones for far ones. So it asks for a window, then for some tables, and then for everything, and forms no groups before the last.

[A patch](cheap-arrivals-whole-mirrors.patch), which applies to the commit that added this entry, asks for everything at once. These runs had `peak_faults.toml`'s 20,000 players on six gateways, each about 45% busy, and lost one.

| | As it is | Whole at once | The same, with `--warm-mirrors 100` |
|---|--:|--:|--:|
| Standby mirrors asked for again | 121, 103 | 22, 26 | 5 |
| View p99 around the loss, ms | 238, 311 | 396, 410 | 311 |
| View p99.9 | 468, 506 | 620, 596 | 505 |
| Copies of each transaction, before the loss | 2.7, 2.6 | 2.6, 2.6 | 4.2 |

It saves fetches, and yet views were slower in both pairs. We do not know why. A different gateway may have died in each run, and the small first mirrors may serve somebody. It may still win on threads that have no time to spare, which was not tried.

**`--warm-mirrors` stays off.** It cost 60% more copies of each transaction and 140 MiB a gateway, for views no quicker than without the patch. In a large world the nodes have no room for that.

Fetching before a planned hand-over was not built. It does the same work a round trip earlier, and the map does not say whether a zone has clients.
