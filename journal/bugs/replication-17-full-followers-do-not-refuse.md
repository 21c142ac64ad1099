# replication-17: A call was not refused when both followers' disks were full

**Status:** fixed

## How it showed

Five seconds after both followers of a quiet zone began to show `DISK FULL`, a call was taken, and ended unknown after 10 s.

## Cause

The writer went only by the age of its oldest uncommitted entry, and a quiet zone has none.

## Fix

Every packet between nodes says whether the sender's disk is full or has hung. A writer declines calls while no majority has a disk that takes entries, and reports the stall as `followers_disks`.

A disk can be known to have hung only by a write that does not return. So a node that has written nothing for 500 ms syncs one byte, and says that its disk takes no entries once a write has waited for 1.2 s.

## Test

`a_quiet_writer_declines_calls_while_both_its_followers_are_nearly_full` and `a_quiet_writer_declines_calls_while_both_its_followers_disks_have_hung`, in `crates/node/tests/node/bad_disks.rs`.

## Cost

The header of packets between nodes has one more flag. An idle node syncs the file `pulse` in its data folder twice a second, and a call that comes just then waits for that sync.

## Review

An independent review found that the first fix missed hung disks.
