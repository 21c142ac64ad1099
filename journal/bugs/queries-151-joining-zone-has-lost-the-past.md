# queries-151: A zone that has lost the past joins beyond a pivot, with no reset

**Status:** fixed

## How it showed

It came with the fix of [promises-1](promises-1-resume-hears-the-wrong-place.md). In the simulator, a client about as far behind as the retention missed the changes of a zone that joined its frontier, and of others that this zone took along.

## Cause

If no replica has a joining zone's history back to the pivot's timestamp, the zone joins at the oldest that there is. That is right if the pivot committed long after its timestamp, as when its shard stopped in between, and wrong otherwise.

## Fix

The stream is reset as `Expired` whenever a joining zone's history begins after the pivot's timestamp (`stream/survey.rs`).

Two earlier fixes tried to spare a client whose pivot had committed late: by the ages of a picture's past, and by what the zones needed of each other. Each left a case in which a zone joined late in silence,
after a node's restart or on a gateway that had been cut off, and the simulator met one in about 1,500 seeds. Both are gone, and so are the ages.

## Test

`a_zone_whose_history_begins_after_the_player_came_there_is_not_skipped_in_silence` in `crates/gateway/tests/gateway/resuming.rs`, and `a_zone_that_has_lost_the_past_and_needs_no_other_is_not_skipped_in_silence` in `frame_ends.rs` beside it.
The second no longer has ages to go by, and so is the test that was expected to fail.

The check of S2 no longer excuses a skipped change that committed before its pivot. The check of S6 accepts the reset if a zone outside the frontier has a transaction that is older than the retention,
and is stamped after the change that brings that zone in ([checks-830](checks-830-checks-looser-than-their-promises.md)).

## Cost

A client is reset if its player's step commits over a retention after it was made, as when its zone stops in between, and brings in a zone that has run meanwhile. That was 3 of 500 simulator seeds, whose retentions are short.
