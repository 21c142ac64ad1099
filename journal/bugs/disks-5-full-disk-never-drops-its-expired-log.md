# disks-5: Nearly full disks never dropped a log that had expired, so the world stopped for good

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) gave each node 56 MiB beyond the checkpoints of 16 zones of 12 MiB. After 25 s of light writes all three disks were nearly full. Every call was still refused 45 s later, when the whole log had long expired.

## Cause

A replica took a checkpoint only once its log had an eighth of the last one's size, and at least 16 KiB. A nearly full node takes no entries, so no log ever got there, and none was trimmed.

## Fix

On a nearly full disk, any log whose entries are about to expire is worth a checkpoint. The log's reserve has room for one at a time.

## Test

`nearly_full_disks_drop_expired_logs_that_are_too_small_to_be_worth_a_checkpoint`, in `crates/node/tests/node/bad_disks.rs`.

## Cost

Each time that a disk becomes nearly full, every shard that has changed writes its checkpoint once. A disk with less room than an eighth of its rows still becomes nearly full now and then, and takes no writes until those are done.
