# storage-10: Three more places took a failed `stat` for a missing file

**Status:** fixed

## How it showed

It was found by reading, and then shown by the tests below. A node forgot the bytes that it had failed to sync, or deleted the finished new log of a repair.

## Cause

`Path::exists` is false on any error.

## Fix

The disk's code no longer uses it. Unsynced bytes are dropped through the open file, and not by its name.

## Test

In `crates/storage/src/fault_tests`:

- `a_failed_stat_does_not_make_a_node_forget_what_it_failed_to_sync`
- `a_failed_stat_does_not_delete_the_new_log_of_a_repair_that_a_crash_cut_short`

## Cost

None.

## Review

An independent review included failures of `stat` in its random faults on real nodes, at starts and in repairs (see storage-3 and storage-5). Nothing was lost. It did not aim at the two places that the tests cover.
