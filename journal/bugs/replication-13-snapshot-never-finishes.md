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

What is kept only for followers does not count towards any limit on the log, up to the size of the shard's checkpoint. If a follower reads faster than the shard writes, less than that is written during its snapshot.
So such a follower now finishes, however large the shard is. Before, the snapshot of a shard of over 1 GiB could begin again for ever.

## What is left

The snapshot begins again if more than its own size and 1 GiB is written meanwhile, or the writer's disk is nearly full. The shard goes on serving, but is short of a replica.
The first means that the follower reads more slowly than the shard writes. Its backlog then grows for as long as that lasts, and room is finite, so either the copy is given up or the shard stops taking calls.
The second would let one slow replica stop a shard that has a healthy majority, which is worse.

## Test

`a_snapshot_that_takes_far_longer_than_the_retention_is_finished` and `a_snapshot_does_not_take_a_round_trip_for_each_piece`, in `crates/node/tests/node/repair.rs`.
`a_snapshot_during_which_the_log_passes_half_its_limit_is_finished`, in the same file, has a shard of 12 MB and a limit of 6 MiB.
`a_replica_that_reads_more_slowly_than_its_shard_writes_costs_no_calls_and_catches_up_once_it_can` has a tiny shard.
`a_snapshot_that_is_read_more_slowly_than_its_shard_writes_is_finished` is the same scene. It shows what is open, and is expected to fail.

## Cost

A writer may hold up to 1 GiB of a shard's log and as much again as its checkpoint, in memory and on disk, while a slow follower catches up. The request for pieces has one more field.

## Review

An independent review confirmed the remainder on the cores, with a limit of 6 MiB, and changed the status. With a larger limit the same snapshot is finished.

An independent tester only read the last change, and did not run it.
