# storage-6: One passing error at a new address made a folder's files foreign for good

**Status:** fixed

## How it showed

One listing of `checkpoints/` failed while the files were being labelled again. They were skipped, the work was recorded as done, and their shards were given up.

## Cause

Several places took any error for a missing file.

## Fix

Every error but `NotFound` is passed on (`if_found`), so the start fails and the next one finishes the work.

A folder that an earlier release has left in this state is mended from other nodes. Its skipped files are not accepted again by themselves, because nothing tells them from those of a copy that has run elsewhere. If no other node has the data, the operator names their disk with `--previous-disk`, and the start finishes the work.

## Test

The sweeps `a_start_at_a_new_address`, in `crates/storage/src/fault_tests`. In `crates/storage/src/loss_tests.rs`:

- `files_that_an_earlier_release_skipped_at_a_new_address_are_taken_back_if_their_disk_is_named`
- `so_is_a_checkpoint_that_it_skipped_in_a_folder_of_format_2`

## Cost

`zonedb node` has one more flag.

## Review

An independent review let release 0.2.0 skip the checkpoints, and then the manifest. This release recovered neither folder, even with the files put back by hand, although all the data was there. With `--previous-disk`, which was added for it, no call was lost: with skipped checkpoints on one node and on three, and with a skipped manifest on one.
