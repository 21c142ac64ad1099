# queries-151: A zone that has lost the past joins beyond a pivot, with no reset

**Status:** fixed

## How it showed

It came with the fix of [promises-1](promises-1-resume-hears-the-wrong-place.md). In the simulator, a client about as far behind as the retention missed the changes of a zone that joined its frontier, and of others that this zone took along.

## Cause

If no replica has a joining zone's history back to the pivot, the zone joins at the oldest that there is. That is right if only its clock was once ahead, and wrong if the history has been trimmed.

## Fix

The stream is reset as `Expired` whenever no replica has the joining zone's history back to the pivot. That used to cut clients who walked into a zone whose clock was once ahead, so two indirect signs were used instead, which missed cases.
Since [queries-150](queries-150-access-ends-by-the-clocks.md), no zone's timestamps run ahead of the others'.

## Test

`a_zone_whose_history_begins_after_the_player_came_there_is_not_skipped_in_silence` in `crates/gateway/tests/gateway/resuming.rs`, and `a_zone_that_has_lost_the_past_and_needs_no_other_is_not_skipped_in_silence` in `crates/gateway/tests/gateway/frame_ends.rs`.

## Cost

In the case that remains of queries-150, a client that walks from one part of the cluster into the other may be reset.
