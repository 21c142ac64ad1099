# queries-151: A zone that has lost the past joins beyond a pivot, with no reset

**Status:** partly fixed

## How it showed

It came with the fix of [promises-1](promises-1-resume-hears-the-wrong-place.md). In the simulator, a client about as far behind as the retention missed the changes of a zone that joined its frontier, and of others that this zone took along.

## Cause

If no replica has a joining zone's history back to the pivot, the zone joins at the oldest that there is. That is right if only its clock was once ahead, and wrong if the history has been trimmed.

## Fix

The stream is reset as `Expired` if the zone's oldest position needs something that the stream has yet to pass, or if the gateway has had the stream's next transaction for longer than the retention. If neither shows, the zone still joins late. To tell every case, nodes would have to send the ages of their transactions.

## Test

`a_zone_whose_history_begins_after_the_player_came_there_is_not_skipped_in_silence` in `crates/gateway/tests/gateway/resuming.rs`.
The rest is shown by `a_zone_that_has_lost_the_past_and_needs_no_other_is_not_skipped_in_silence` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

None.

## Review

An independent review confirmed the remaining case. A reset whenever a zone's history begins after the pivot would close it, but would cut every connected client that walks into a zone whose clock was once ahead (S6).
