# logic-511: An upload misses its conflict with another if the writer changes in the middle of that one

**Status:** fixed

## How it showed

It came with the fix of [logic-19](logic-19-zonedb-share-never-succeeds-while-a-timer-changes.md), and was found by reading. A writer applied the first table of one upload, and its successor the second.
Another upload of the first table, worked out before all that, was then taken. The table could end up matching neither file.

## Cause

A new writer took every table to have last changed at the version that it began with. In the middle of an upload, tables have changed since that version.

## Fix

A writer that begins in the middle of an upload takes every table to have changed at its own first position.

## Test

`an_upload_conflicts_with_what_an_earlier_writer_has_applied_of_an_unfinished_one`, in `crates/shard/tests/shard/uploads.rs`.

## Cost

None.

## Review

An independent review read the fix, and found nothing. It made no runs of its own.
