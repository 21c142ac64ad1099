# leads-2: `adopt` cleared a folder that a peer knew to be old

**Status:** fixed

## How it showed

An independent tester (a model) rolled a disk back to before its node's last restart, and emptied a second. The status called the first "moved or copied". After `zonedb adopt`, a count went on from 120 instead of 160.

## Cause

A later process that a peer had heard of could have been a replacement, whose former folder must be adoptable. Nothing showed that it had run on this very folder.

## Fix

A version now says whether its disk only stood in for an earlier one. Any other later version is a rollback, which no adoption lifts.

The first fix gave each version a lineage, which an ordinary restart kept. That missed the processes of release 0.3, and [marks-4](marks-4-adopt-clears-a-snapshot-from-before-the-upgrade.md) replaced it.

## Test

`a_disk_from_before_a_restart_cannot_be_adopted`, in `crates/node/tests/node/old_disks.rs`.

## Cost

The stored record is a few bytes longer for each peer. No format changes.
