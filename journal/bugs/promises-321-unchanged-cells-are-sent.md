# promises-321: Two kinds of write that change no column of a query are still sent as updates

**Status:** fixed

## How it showed

A struct column had the default `{}`, and a call wrote back what it had read. Another call deleted a row, inserted it with a title and set the title to null again. A watcher got an update for each, although the row read as before. The values were right.

## Cause

Cells were compared as they are stored, where an absent value differs from an explicit default. Updates made up for that only at the top level, and only against the run's own earlier writes.

## Fix

Every write is compared with the row as it was before the run, as both read, also inside structs, enums and lists. A column that reads the same keeps its stored cell.

## Test

`a_row_that_ends_a_run_reading_as_it_did_is_not_changed` in `crates/shard/tests/shard/transactions.rs`.

## Cost

A write that changes a compound column decodes its old and new values.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
