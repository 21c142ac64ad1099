# x-teleports-outlast-a-recovery: Players who teleport during a recovery stay stalled for a minute

**Status:** fixed
**Class:** hang

## How it showed

With 400,000 players on separate machines, 5,000 streams were still stalled 45 s after the start that followed a power cut, and the last ones after 150 s. Each waited for a far zone. The queues had 13,000 snapshots, and shrank by about 250 a second.

## Cause

The teleports of the outage and the recovery need about 15,000 snapshots, beside the 820 a second of calm play.

- A thread that was short of time made eight far mirrors a second, and calm play needs 8.5.
- A stream finds its zones one after another, and went to the back of the queue for each. It kept those that it had meanwhile, which the thread had to feed, and each later one needed a longer past.
- On one machine, a build that logged each request showed that three in ten far snapshots were second ones. The player had walked out of the first one's window, or stayed here because its own gateway was later, and its view then looked ahead at whole zones.
- The directory took those threads for slow, and from 20 s after its plan it lowered over 70 shares and kept shifting borders. A stream that is moved begins its fetches again.

## Fix

The queue is in the order of the pasts that are wanted, oldest first. So one stream is finished before the next, and no stream needs to be known to the queue.
A zone that a stream has reached needs no overdraft for lack of time until the thread has 192 far mirrors. New subscriptions, and threads that are short of memory, are limited as before. No mirror is narrowed while others wait.
A window's margin grows with the age of its past. While any snapshot waits, no far zone is fetched ahead of need, and no lone far client stays for the sake of a later gateway.
A thread with sixteen such zones in its queue counts as loading, so the directory does not judge it, for 40 s at most.

**What lost:** handing a client over as soon as it needs a further mirror. It saved about 30 of 1,200 snapshots.

One machine did not show the long tail: with 4,900 players and three teleports a second for each thread, the old code's queues were gone within 15 s. With 400,000 players and the fix, [the queues were gone 45 s after the start](../recovery-at-scale.md#with-400000-players), and the last stall after 55 s.
In a second run of 400,000 players, with all of the above, the queues were gone 45 s after the start. 1,754 streams were stalled then, and none 10 s later.

That run showed what the order lacked. The festival's viewers, who are all over the world, waited for over 30 s for its zone behind single teleports and resumes, and most of all after a rack's return.
So a zone whose past is asked for eight times within 50 ms now goes first. That has been tried only in the test.

**Not done:** a gateway that is excused can still be given further zones. In that run, one thread's region grew from 45 to 63 zones while its rounds took 0.8 s.

## Test

`the_stream_that_is_furthest_behind_gets_its_next_zone_first`, `a_thread_with_a_backlog_of_teleports_is_loading` and `a_slow_thread_fetches_the_zones_that_its_streams_have_reached_as_fast_as_they_come_within_a_bound` in the gateway's `feeds/budget_tests.rs`, with three more beside them and one in `connection/steering.rs`. Each failed with its part of the fix taken out.

## Cost

A late thread spends more of its time on teleports, and may hold six times as many far mirrors. While such a queue lasts, a new subscription to far zones waits behind all of it, as it did.
