# storage-1: A power cut during a purge destroyed a shard's log

**Status:** fixed

## How it showed

The power failed while a purge copied records, and one unsynced page was lost while later ones were kept. The next start gave the shard up, although the original records were still on the disk. With one replica behind and another's disk lost, a zone that had counted to 13 began again at 1.

## Cause

A purge leaves several batches unsynced at a time. raft-engine checks the records of only a file's last batch, and prefers a copy to its original.

## Fix

Before raft-engine opens the log, `disk/tail.rs` ends the newest file of copies at the first batch that is not intact, beyond the length in the manifest. No file is deleted on the strength of anything beyond that length, so the originals count again. Syncing each batch would have cost more, and would not have helped a folder that is torn already.

A folder that an earlier release has started on since the power cut recovers too, unless that release has since cleared the shard, or has recorded the torn copy in the manifest by beginning or deleting a file. Nor does a torn copy in a folder of release 0.1 give way, since nothing there says which copies are needed.

## Test

In `crates/zonedb/src/disk/fault_tests`:

- `a_copy_that_a_power_cut_has_torn_gives_way_to_its_original`
- The sweeps `loses_nothing_in_a_power_cut`

## Cost

A start reads the two newest files once more.
