# replication-17: A call was not refused when both followers' disks were full

**Status:** partly fixed

## How it showed

Five seconds after both followers of a quiet zone began to show `DISK FULL`, a call was taken, and ended unknown after 10 s.

## Cause

The writer went only by the age of its oldest uncommitted entry, and a quiet zone has none.

## Fix

Every packet between nodes says whether the sender's disk is full or has hung. A writer declines calls while no majority has a disk that takes entries, and reports the stall as `followers_disks`.

**What is still open.** A disk can be known to have hung only by a write that does not return. So if the disks of two idle followers hang, the calls of the first 1.2 s are taken, however much later they come, and end unknown.
That breaks C8, and loses nothing. Every idle node would have to sync its disk about twice a second, which was not built.

## Test

`a_quiet_writer_declines_calls_while_both_its_followers_are_nearly_full` in `crates/node/tests/node/bad_disks.rs`.
`a_quiet_writer_declines_calls_while_both_its_followers_disks_have_hung`, in the same file, shows what is open and is expected to fail.

## Cost

The header of packets between nodes has one more flag.

## Review

An independent review confirmed the remainder on the cores, and changed the status, because the bug was reported for hung disks too.
