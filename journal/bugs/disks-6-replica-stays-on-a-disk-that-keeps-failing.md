# disks-6: A replica was never moved off a node whose writes kept failing

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) gave a follower of a zone of 60 MiB an empty disk with 50 MiB free. It fetched the snapshot, failed and opened its disk again about once a second. The zone had two replicas after 45 s, beside an idle node and with `--repair-after 5`.

## Cause

Each new core reported a well disk, and one such report made the directory begin its count again. Nothing compared a snapshot with the room.

## Fix

The directory counts a relapse from the first failure, until the disk has been well for 10 s and no replica on it is catching up. A node reports a failure at once, since it may be over before the next report.

A node also declines a snapshot that is larger than its free space. It reports its disk as full, and its other replicas keep running.

## Test

`replicas_leave_a_disk_that_keeps_failing_but_not_one_that_seldom_fails`, in `crates/directory/tests/plans/placement.rs`, and `a_replica_is_rebuilt_elsewhere_if_its_snapshot_does_not_fit`, in `crates/node/tests/node/bad_disks.rs`.

## Cost

The directory knows no disk's size. So all replicas leave such a node, and it may later be offered a large one again. A move to it takes no voter away until the copy has caught up.
