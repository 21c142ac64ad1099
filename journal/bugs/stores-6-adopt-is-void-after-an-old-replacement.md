# stores-6: A shard's latest folders could not be adopted after replacements that ran the last release

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) started two nodes of five on empty folders under release 0.3, and then put their own folders back and adopted them under this one. Five shards stayed stopped.

## Cause

The fix of [marks-4](marks-4-adopt-clears-a-snapshot-from-before-the-upgrade.md) took every version of release 0.3 for a whole disk's.

## Fix

Such a version does not say whether a restart or a replacement made it, so the operator's word decides. Only a version that is marked as a whole disk's, or a later one of the folder's own process, overrules it.

## Test

`a_former_folder_can_be_adopted_after_a_replacement_that_ran_the_last_release`, in `crates/node/tests/node/old_disks.rs`.

## Cost

A node that has never run this release can still be given an old snapshot from before a restart by a false `zonedb adopt`, as in release 0.3.
