# marks-3: A damaged mark hid a damaged last batch

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) killed the node of a world with one replica, and flipped one bit in its last batch and one in its newer mark. The world started without its last confirmed call.

## Cause

A start ignored a mark that failed its checksum. The other mark is one batch behind, so the damaged batch was cut off as a torn write.

## Fix

A mark is written only once its batch is synced, so no crash tears both. If one mark is unreadable and the other is from the log's last run, an unreadable end of the log is now damage.

That first fix missed a batch that had left no trace, being all zeros or cut off at its start, and a mark whose file was deleted. Two more parts cover those:

- Each file has its mark twice, a page apart, under one sync. A flipped bit or a bad sector then loses no mark.
- If a whole file is lost, it may have covered one batch more than the other. Unless that batch is there and intact, as it is after a torn mark, the log counts as one that has lost both marks. Its folder is doubted like a copy.

Writing both files after every batch, one after the other, would have needed neither part. It lost because every commit would take a third sync.

## Test

These are in `crates/storage/src/fault_tests/aimed.rs`:

- `a_damaged_mark_does_not_hide_a_damaged_last_batch`
- `a_damaged_mark_does_not_hide_a_last_batch_that_has_left_no_trace`
- `a_mark_that_is_wholly_lost_does_not_hide_a_last_batch_that_has_left_no_trace`

`a_damaged_mark_alone_costs_nothing` and `a_mark_that_is_wholly_lost_costs_nothing_if_its_batch_is_intact` guard against needless doubts.

## Cost

A mark dirties two pages instead of one. A stopped node that loses the whole file of its older mark catches up from its peers, and with one replica needs `zonedb adopt`.
Release 0.3 cannot read the longer file, so that waits until an upgrade is finalized ([stores-5](stores-5-last-release-cannot-read-the-marks.md)).

If a power cut tears a batch and a mark is damaged too, the log is set aside although it has lost nothing that was confirmed.
