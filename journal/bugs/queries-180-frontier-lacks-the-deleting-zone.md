# queries-180: A frontier lacks the zone that deleted a newly named row

**Status:** fixed

## How it showed

It came with the fix of [promises-1](promises-1-resume-hears-the-wrong-place.md). A column came to name a guild just after that had been deleted away from its home. The result was rightly empty, but no shard of the frontier knew of the deletion.

## Cause

A row that was traced back to a pivot, and found nowhere, was taken to be absent at its home. The home had not heard yet.

## Fix

A home logs which deletions it hears of, and from which zone (`Change::Obituary`). That zone stays in the frontier until the home has heard, however late that is. An earlier fix looked for the deletion in the zone's mirror, which may not reach back to it.

## Test

`a_frontier_has_the_zone_that_deleted_a_named_row_until_its_home_has_heard` in `crates/gateway/tests/gateway/resuming.rs`, `a_frontier_has_the_zone_that_deleted_a_named_row_however_late_its_home_hears` in `crates/gateway/tests/gateway/frame_ends.rs`, and `a_home_logs_the_deletions_that_it_hears_of` in `crates/shard/tests/shard/moves.rs`.

## Cost

Logs have a new kind of change, of about 10 bytes for each row that is deleted away from its home. `zonedb log` does not print it.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
