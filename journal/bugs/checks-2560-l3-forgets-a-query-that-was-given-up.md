# checks-2560: The check of L3 blames a stream whose client gave up the query that touched a stopped zone

**Status:** fixed

## How it showed

In a sweep of 12,720 new simulator seeds, `zonedb-sim --seed 4108844 --focus shared-outage` failed with "L3, client 3: a change took 3.78 s to come". It fails alike on commits 0213e2d6, 3abf36e6 and 24252038, so no change between them caused it.

## Cause

The check is wrong, and the servers kept L3. The client had a query of an area in two healthy zones, and one of its player's inventory.

| Time | What happened |
|---|---|
| 6.095 s | The player left for zone 6. |
| 6.100 s | Zone 6 stopped for 9 s, and the client went away. |
| 8.8 s | The client resumed on a restarted gateway, and its stream followed the player as far as zone 6. |
| 9.1 s | The gateway could not get that zone's past, since the run's retention was 500 ms. The stream needed a reset, and the inventory's snapshot needed zone 6. |
| 10.1 s | The client was told that it was stalled by zone 6. |
| 12.911 s | The gateway received the client's unsubscription from the inventory, and made the reset's frame 0.4 ms later. |

L3 lets a stopped zone hold up a stream that touches it. But `shards_passed` in the checker looks only at the queries that go on after the late frame, and that frame had ended the inventory.
Zone 6 was in neither of the frame's frontiers, so the check saw no reason for the wait. [checks-482](checks-482-cut-waits-until-an-unsubscription.md) was the same mistake for shared tables.

## Fix

`shards_passed` also counts a query that the frame ends, if the client gave it up after the frame was overdue and the frame then came within the patience of 3 s. With that, the seed passes.

The same now holds for the frames after that one, within the same 3 s. In seed 38 of `--focus shared` at commit 9f4ff06d, a client had been told that it was stalled by a stopped zone, and gave up that query 4 s later. Its backlog came 36 ms after that in seven frames, and the check excused only the first. The review below is of the first fix.

## Test

`l3_excuses_a_stream_until_it_gives_up_the_query_that_touches_a_stopped_zone`, in `testing/sim/tests/checks.rs`, failed before the fix.
`l3_is_broken_if_a_query_was_given_up_long_before_or_touched_no_stopped_zone` shows two cases that the check must still report.

## Cost

The check accepts one more kind of history, which L3 allows.

## Review

An independent reviewer confirmed that the old check was wrong, and found no case in which the new one excuses more than L3 allows. Three planted bugs were found as often as before. By reading, a false alarm is still possible if the client unsubscribes just before the deadline.
