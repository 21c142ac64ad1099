# queries-263: A stream waits for a stopped zone that none of its queries touches

**Status:** fixed

## How it showed

It came with the fix of [promises-2](promises-2-readmitted-member-reads-between.md). While a client was away, its column came to name a guild that did not exist yet. The guild's home then heard from a third zone, which stopped.
On resuming, the client was stalled, and none of its queries went on while that zone was stopped. This breaks L3.

## Cause

To learn whether a row that is absent at its home existed at the pivot, `stream/earlier.rs` reads every zone that the home has heard from since. Any of them may have reported its deletion.

## Fix

A home logs which deletions it hears of ([queries-180](queries-180-frontier-lacks-the-deleting-zone.md)), so the gateway reads only a zone that has deleted this very row.

## Test

`a_stopped_zone_that_a_named_rows_home_has_heard_from_holds_up_no_stream` in `crates/gateway/tests/gateway/frame_ends.rs`.

## Cost

That of queries-180.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
