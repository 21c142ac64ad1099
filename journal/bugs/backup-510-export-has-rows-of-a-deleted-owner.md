# backup-510: An export has the rows of a large owner that has been deleted

**Status:** fixed

## How it showed

It was found by reading the fix of [logic-131](logic-131-subscribers-see-a-large-owners-steps.md). An export of a moment just after the deletion of an owner of over 40 MiB lacked the owner and had its rows.
No query showed them at that moment (C4), and loading the export would have brought them back. `backup verify` counted them too.

## Cause

`Shard::rows_at_cut` listed every stored row, and a condemned row is stored until its purge.

## Fix

It leaves out the rows that wait for a purge, and those that wait for the steps of a deletion that an earlier release began. A restore still counts them when it looks for doubled rows.

## Test

`an_export_has_no_row_of_a_large_owner_that_has_been_deleted`, in `crates/shard/tests/shard/completing.rs`.

## Cost

None.
