# queries-180: A frontier lacks the zone that deleted a newly named row

**Status:** partly fixed

## How it showed

It came with the fix of [promises-1](promises-1-resume-hears-the-wrong-place.md). A column came to name a guild just after that had been deleted away from its home. The result was rightly empty, but no shard of the frontier knew of the deletion.

## Cause

A row that was traced back to a pivot, and found nowhere, was taken to be absent at its home. The home had not heard yet.

## Fix

The zone that deleted the row stays in the frontier. That takes the deletion to be in the zone's mirror, which reaches at least 2 s before the pivot. If the home hears later than that, the frontier can still lack the zone.

## Test

`a_frontier_has_the_zone_that_deleted_a_named_row_until_its_home_has_heard` in `crates/gateway/tests/gateway/resuming.rs`.
The rest is shown by `a_frontier_has_the_zone_that_deleted_a_named_row_however_late_its_home_hears` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

None.

## Review

An independent review confirmed the remaining case, with a home that hears 14 s late. The result is still right. It also found [queries-263](queries-263-tracing-waits-for-an-unrelated-zone.md) in the same code.
