# replication-4: A node went on writing to a log file that a copy had replaced

**Status:** fixed

## How it showed

Each running node's folder was moved to another volume. A clean restart then lost 100 of 101 committed calls.

## Cause

The check of each second compared only lengths, and asked only whether a lock existed.

## Fix

It compares the device and the inode of each open log file, and of the lock. A repair also writes again any checkpoint that is not the last one stored.

## Test

In `crates/storage/src/fault_tests`:

- `a_file_that_is_replaced_by_its_copy_is_noticed`
- `an_older_copy_of_a_checkpoint_is_replaced_by_the_repair`

## Cost

None.

## Review

An independent review wrote an older copy over the files in place, as `cp` does, which keeps the inode and the length. That went unnoticed and lost committed calls. It is fixed as [storage-310](storage-310-older-copy-written-over-a-file.md).
