# replication-6: A node that reopened a nearly full disk stayed full for ever

**Status:** fixed

## How it showed

The node kept up to 67 MB of entries long after the retention had passed, and never caught up. Once all three nodes were stuck so.

## Cause

A cramped follower dropped every append, so it never learnt that the entries after its saved commit had committed. Nor could a new leader commit its first entry. And no purge ran while what was wanted exceeded the room.

## Fix

A cramped follower takes the commit index from a probe, and takes a new leader's first entry, which is empty. Files are purged one at a time (replication-5).

## Test

`a_follower_that_restarts_with_a_nearly_full_disk_learns_that_its_entries_have_committed` and `nodes_that_all_restart_with_nearly_full_disks_commit_and_trim_what_they_all_hold`, in `crates/node/tests/node/repair.rs`.

## Cost

None.
