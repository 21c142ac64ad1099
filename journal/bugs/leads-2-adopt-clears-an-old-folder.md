# leads-2: `adopt` cleared a folder that a peer knew to be old

**Status:** fixed

## How it showed

An independent tester (a model) rolled a disk back to before its node's last restart, and emptied a second. The status called the first "moved or copied". After `zonedb adopt`, a count went on from 120 instead of 160.

## Cause

A later process that a peer had heard of could have been a replacement, whose former folder must be adoptable. Nothing showed that it had run on this very folder.

## Fix

The highest byte of a version's count now names a lineage. An ordinary restart keeps it, and a folder that is doubted or adopted begins a new one. A later version in a folder's own lineage is a rollback, which no adoption lifts.

A process of release 0.3, or one that began with a doubted replica, still looks like a replacement. Adopting a folder from before such a process is a false word, as in [replication-1046](replication-1046-replacing-two-machines-at-once.md).

## Test

`a_disk_from_before_a_restart_cannot_be_adopted`, in `crates/node/tests/node/old_disks.rs`.

## Cost

The stored record is a few bytes longer for each peer. No format changes.
