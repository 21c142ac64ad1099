# marks-3: A damaged mark hid a damaged last batch

**Status:** partly fixed

## How it showed

An independent tester of disks and clocks (a model) killed the node of a world with one replica, and flipped one bit in its last batch and one in its newer mark. The world started without its last confirmed call.

## Cause

A start ignored a mark that failed its checksum. The other mark is one batch behind, so the damaged batch was cut off as a torn write.

## Fix

A mark is written only once its batch is synced, so no crash tears both. If one mark is unreadable and the other is from the log's last run, an unreadable end of the log is now damage.

It stays open if the batch has left no trace, being all zeros or cut off at its start. That disk looks just like one with only its older mark damaged, which is one fault and must heal by itself. It also stays open if the newer mark's file was deleted, since release 0.3 has only one such file.

## Test

`a_damaged_mark_does_not_hide_a_damaged_last_batch` and `a_damaged_mark_alone_costs_nothing`, in `crates/storage/src/fault_tests/aimed.rs`. `a_damaged_mark_does_not_hide_a_last_batch_that_has_left_no_trace` is expected to fail.

## Cost

If a power cut tears a batch and a mark is damaged too, the log is set aside although it has lost nothing that was confirmed.
