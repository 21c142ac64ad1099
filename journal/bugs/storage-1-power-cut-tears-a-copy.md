# storage-1: A power cut during a purge destroyed a shard's log

**Status:** fixed

## How it showed

The power failed while a purge copied records, and one unsynced page was lost while later ones were kept. The next start gave the shard up, although the original records were still on the disk. With one replica behind and another's disk lost, a zone that had counted to 13 began again at 1.

## Cause

A purge leaves several batches unsynced at a time. raft-engine checks the records of only a file's last batch, and prefers a copy to its original.

## Fix

Before raft-engine opens the log, `disk/tail.rs` ends the newest file of copies at the first batch that is not intact, beyond the length in the manifest. No file is deleted on the strength of anything beyond that length, so the originals count again. Syncing each batch would have cost more, and would not have helped a folder that is torn already.

An earlier release that ran on after the power cut has recorded the torn copy in the manifest, and so does the conversion of a folder of release 0.1. Such a copy cannot be cut off. So a start that finds corrupt records writes the batch again from the earlier copies of the same records, if that gives the checksum that was stored with it (`disk/originals.rs`).

Nothing brings back calls that a cluster has already replaced by going on from an older replica.

## Test

In `crates/storage/src/fault_tests`:

- `a_copy_that_a_power_cut_has_torn_gives_way_to_its_original`
- `so_does_one_that_an_earlier_release_has_since_listed_as_synced`
- `a_damaged_copy_is_not_mended_with_other_records`
- The sweeps `loses_nothing_in_a_power_cut`

## Cost

A start reads the two newest files once more. One that finds corrupt records reads all the files of copies once more, and opens the log again if it has mended any.

## Review

An independent review tore copies that the binaries of releases 0.1 and 0.2.0 had written. The first fix recovered a folder of 0.2.0 only if that release had not run on after the cut, and no folder of 0.1. With the mending above, every zone had all its calls in all three cases.

The review also started this release on folders of both releases, with one node and with three: stopped cleanly, killed, and cut off at 40 moments during appends, changes of file and purges, with pages or sectors lost at random. Nothing was lost or set aside.
