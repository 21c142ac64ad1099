# storage-6: One passing error at a new address made a folder's files foreign for good

**Status:** fixed

## How it showed

One listing of `checkpoints/` failed while the files were being labelled again. They were skipped, the work was recorded as done, and their shards were given up.

## Cause

Several places took any error for a missing file.

## Fix

Every error but `NotFound` is passed on (`if_found`), so the start fails and the next one finishes the work.

A folder that an earlier release has left in this state is mended from other nodes. Its skipped files are not accepted again, because nothing tells them from those of a copy that has run elsewhere.

## Test

The sweeps `a_start_at_a_new_address`, in `crates/zonedb/src/disk/fault_tests`.

## Cost

None.
