# replication-17: A call was not refused when both followers' disks were full

**Status:** fixed

## How it showed

Five seconds after both followers of a quiet zone began to show `DISK FULL`, a call was taken, and ended unknown after 10 s.

## Cause

The writer went only by the age of its oldest uncommitted entry, and a quiet zone has none.

## Fix

Every packet between nodes says whether the sender's disk is full or has hung. A writer declines calls while no majority has a disk that takes entries, and reports the stall as `followers_disks`.
A disk can be known to have hung only by a write that does not return. So the call that brings a quiet node its first such write still ends unknown.

## Test

`a_quiet_writer_declines_calls_while_both_its_followers_are_nearly_full` in `crates/node/tests/node/bad_disks.rs`.

## Cost

The header of packets between nodes has one more flag.
