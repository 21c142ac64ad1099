# trades-5: A handler's `.returned()` is never run if its sender has no row

**Status:** fixed

## How it showed

An independent tester of trades and timers (a model) found it on real processes. A call deleted a chest and sent its gold to nobody. The `.returned()` that would have made a new chest was not run.

## Cause

A returning message demanded its row, as one on its way out does.

## Fix

`.returned()` runs whether or not the row exists, as that of a request does.

## Test

In `crates/shard/tests/shard/completing.rs`, `a_returned_message_is_undone_although_its_row_has_gone`.

## Cost

None.
