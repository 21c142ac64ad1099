# storage-220: A torn write that showed a deleted file's bytes set every node's log aside

**Status:** fixed

## How it showed

The power failed under three nodes in mid-write. On each, one page of the unsynced batch held what an earlier log file had left in that block, as ext4 with `data=writeback` allows. All three logs went to `corrupt/`, and the world was gone until they were mended by hand. The page was put there by a model of the disk, and not by a real file system.

## Cause

The fix of storage-4 took two seals after an unreadable batch for proof that a later batch had been written. Every file of a disk has the same seal.

## Fix

A seal counts only if a batch of this very file follows it. The checksum of a batch's index is mixed with its file's number.

## Test

`a_torn_batch_that_shows_a_page_of_an_earlier_file_is_only_torn`, in `crates/storage/src/fault_tests`.

## Cost

Damage to the last synced batch is now cut off also when a torn batch with an intact seal follows it (storage-4).

## Review

An independent review found the same failure by another road, which is open as [storage-311](storage-311-stale-page-of-a-replaced-log.md): the stale page comes from a file with the same number, of a log that has since been written again.
