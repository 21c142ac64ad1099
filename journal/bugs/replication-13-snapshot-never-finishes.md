# replication-13: A snapshot that took longer than the retention and 30 s began again for ever

**Status:** partly fixed

## How it showed

A zone of 60 MB with light writes and a retention of 1 s was never copied over a link with a round trip of 80 ms.

## Cause

The writer kept entries for a follower for only 30 s beyond the retention, and dropped the snapshot once its log had been trimmed beyond it.

## Fix

The writer keeps its log for a follower that has asked for a piece, or acknowledged more entries, in the last 30 s. That also covers the catching up after the snapshot.
It stops doing so when its disk is nearly full, or when the log has reached half the size at which calls are declined.

A follower now also asks for up to sixteen pieces at a time, for as long as they come within 100 ms. That is up to 2 MiB for each round trip instead of 128 KiB.

**What is still open.** If more than 1 GiB is written to the shard during one snapshot, or the writer's disk is nearly full, the snapshot begins again, for as long as that lasts. The shard goes on serving, but is short of a replica.
This cannot be removed, only traded. Every entry that is written during the copy must be kept somewhere until the copy ends, and room is finite, so either the copy is given up or the shard stops taking calls.
Holding the log up to its limit would do the second. That lets one slow replica stop a shard that has a healthy majority, which is worse.

## Test

`a_snapshot_that_takes_far_longer_than_the_retention_is_finished` and `a_snapshot_does_not_take_a_round_trip_for_each_piece`, in `crates/node/tests/node/repair.rs`.
`a_snapshot_during_which_the_log_passes_half_its_limit_is_finished`, in the same file, shows what is open and is expected to fail.

## Cost

A writer may hold up to 1 GiB of a shard's log, in memory and on disk, while a slow follower catches up. The request for pieces has one more field.

## Review

An independent review confirmed the remainder on the cores, with a limit of 6 MiB, and changed the status. With a larger limit the same snapshot is finished.
