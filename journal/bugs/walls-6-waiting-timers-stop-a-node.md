# walls-6: Many timers that wait stop their whole node for seconds

**Status:** fixed
**Class:** hang or crash

## How it showed

An independent tester of rooms and large zones (a model) found it on real processes. A handler threw for a million timers. Making a room again, or publishing the fix, then stopped another zone for 2.2 to 3.3 s, and its gateway closed the connection. The manual says that a node works through timers in slices.

## Cause

`Agenda::end_short_rests`, `wake_all` and `end_all_rests` requeue all sleeping rows in one step. `parked::tend` likewise looks at every waiting reply twice a second.

## Fix

Waiting steps are [filed by what they wait for](../waiting-in-slices.md). A publish or the end of a short rest releases a whole file, whose steps go back to their chores 1,024 a turn. A review of the parked messages passes over no row whose messages all sleep.

## Cost

After a publish, a million sleeping timers are woken over a thousand turns, by their rows' keys and not by their times.

## Test

`no_turn_does_more_work_among_four_times_as_many_steps_that_throw_rest_or_are_throttled`, in `crates/shard/tests/shard/large_zones.rs`. It fails if a release is not cut into slices. The finder's script holds.
