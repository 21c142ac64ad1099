# replication-21: A log that was deleted at the end of a repair was taken for a new one

**Status:** fixed

## How it showed

It was found by reading, and then shown by the test below.

## Cause

The repair opened the new log, and did not look at what it held.

## Fix

It requires every byte that it has just synced. Otherwise the disk has failed, and the log is written again.

## Test

In `crates/storage/src/fault_tests`:

- `a_log_that_is_deleted_at_the_end_of_its_repair_is_not_taken_for_a_new_one`

## Cost

None.

## Review

An independent review deleted a real node's log again within about 2 ms of the end of its repair, eight times. The node's log shows that this hit the window. A restart found every committed call each time.
