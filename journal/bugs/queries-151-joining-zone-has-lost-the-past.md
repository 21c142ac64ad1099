# queries-151: A zone that has lost the past joins beyond a pivot, with no reset

**Status:** partly fixed

## How it showed

It came with the fix of [promises-1](promises-1-resume-hears-the-wrong-place.md). In the simulator, a client about as far behind as the retention missed the changes of a zone that joined its frontier, and of others that this zone took along.

## Cause

If no replica has a joining zone's history back to the pivot's timestamp, the zone joins at the oldest that there is. That is right if the pivot committed long after its timestamp, as when its shard stopped in between, and wrong otherwise.

## Fix

The stream is reset as `Expired` if the zone's oldest position needs something that the stream has yet to pass, or if the stream's next transaction committed longer ago than the retention. Nodes send the ages of a picture's past for that.

A node does not know the ages of what committed before it restarted, and a gateway that was cut off takes what it is then sent for new. Within the retention after either, the zone can still join late.
We tried a reset whenever the history is too short, which closes this. It cut clients that were within the retention in 3 of 500 simulator seeds (S6), so we did not keep it.

## Test

`a_zone_whose_history_begins_after_the_player_came_there_is_not_skipped_in_silence` in `crates/gateway/tests/gateway/resuming.rs`, and `a_zone_that_has_lost_the_past_and_needs_no_other_is_not_skipped_in_silence` in `crates/gateway/tests/gateway/frame_ends.rs`.
The rest is shown by `a_zone_that_has_lost_the_past_is_not_skipped_in_silence_after_a_restart` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

A picture grows by about 10 bytes for each second of its past.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
A later run of 500 seeds did meet the remaining case once, as S2, with a retention of 500 ms and a gateway that had been cut off. So the stream is now also reset if the joining zone, or one of its own, needed something that the stream has yet to pass over a retention before its latest logical timestamp.
That takes no ages (`a_zone_that_has_lost_the_past_and_heard_of_the_pivot_long_ago_is_not_skipped_in_silence` in `frame_ends.rs`). Where those zones have not heard from each other, a zone can still join late.
