# queries-263: A stream waits for a stopped zone that none of its queries touches

**Status:** open

## How it showed

It came with the fix of [promises-2](promises-2-readmitted-member-reads-between.md). While a client was away, its column came to name a guild that did not exist yet. The guild's home then heard from a third zone, which stopped.
On resuming, the client was stalled, and none of its queries went on while that zone was stopped. This breaks L3.

## Cause

To learn whether a row that is absent at its home existed at the pivot, `stream/earlier.rs` reads every zone that the home has heard from since. Any of them may have reported its deletion.

## Fix

No fix has been tried yet. A home's feed would have to say which deletions it has heard of. To go on without the zone would risk a result that lacks a row. The client is told of the stall, and a new subscription does not wait for that zone.

## Test

`a_stopped_zone_that_a_named_rows_home_has_heard_from_holds_up_no_stream` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

None.
