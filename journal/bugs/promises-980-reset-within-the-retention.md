# promises-980: A client that is within the retention can be reset

**Status:** fixed

## How it showed

An independent tester found it by comparing the guarantees with those of release 0.2, whose S6 cut only a client that is beyond the retention or whose query has been redefined. No run on real processes has met such a reset.

## Cause

It is the price of fixing [queries-441](queries-441-forced-frame-skips-a-members-last-changes.md). If a joining zone forces a frame past a change of the column that aims a query, the client cannot be sent what it is owed. It used to miss those changes in silence, and now gets a reset.

## Fix

None. That bug's file says why making the frame exact was rejected. S6 now states this cause.

## Test

`a_member_that_is_within_the_retention_is_not_reset_if_a_joining_zone_forces_a_long_frame`, in `crates/gateway/tests/gateway/frame_ends.rs`, asks for the promise of release 0.2 in the scene of [queries-441](queries-441-forced-frame-skips-a-members-last-changes.md). It is expected to fail.

## Cost

Such a client gets a snapshot in place of its changes and events.

## How it ended

[The new definition of a frame](../frame-definition.md) replaced the code that is described above. A frame may pass a column's change and still hold the earlier changes of what the column named, so S6 has lost its third cause. `a_member_that_is_within_the_retention_is_not_reset_if_a_joining_zone_forces_a_long_frame` now passes.
