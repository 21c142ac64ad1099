# disks-2: A peer with a nearly full disk forgot a rollback

**Status:** fixed

## How it showed

An independent tester of durability (a model) let a nearly full node hear two others commit for 10 s, stopped all three, rolled one disk back and emptied another. A count went from 101 to 2.

## Cause

A nearly full node never stored the versions that it had heard. Nor did a node that stopped, or one whose disk had failed and worked again.

## Fix

[No disk vouches for itself](../no-disk-vouches.md). A nearly full node also stores the versions once a second if they have changed, and every node does at an orderly stop. The core that follows a failed disk inherits them.

## Test

`a_nearly_full_disk_stores_the_versions_that_it_hears` and `versions_that_were_heard_while_the_disk_had_failed_are_stored_once_it_works`, in `crates/node/tests/node/old_disks.rs`.

## Cost

A nearly full log grows by one small record a second while some peer has room. Such a node does not raise its own version, so no log grows if all are nearly full.
