# promises-7: A row that is deleted and inserted again sends an update that changes nothing

**Status:** fixed

## How it showed

A watcher got `update {title: null}` over a null, and so learned of a change that its query hid.

## Cause

An absent cell and an explicit default counted as different in an insert that replaced a row.

## Fix

Such an insert leaves out the cells that the row lacked and that read the same, as an update does.

## Test

`a_row_that_is_inserted_again_as_it_reads_is_not_changed` in `crates/shard/tests/shard/publishing.rs`.

## Cost

None.

## Review

An independent review tried six ways to write a row back as it was. A plain deletion and insertion sends no column that is absent or has a simple default. Two other ways still send an update: [promises-321](promises-321-unchanged-cells-are-sent.md).
