# backup-290: A world minted a key that a load had yet to reach

**Status:** fixed

## How it showed

It was found by attacking the fix of backup-29. A file had a row without a key, and then exported rows. The first row was given the key of the second.
If they were of one table, the load failed with "exists already" every time that it was run. If not, two rows had one key.
A game that makes rows during a load can take such a key too, or that of an owner whose rows have been loaded before it.

## Cause

A shard skipped a key only when the part with that key's row was loaded.

## Fix

The pass that checks a file also finds each shard's last key among the rows and their owners. The shards skip those keys before any row is loaded.
A pipe cannot be read twice, so its keys are still skipped part by part. Keys that the world had minted before the load began can clash as before.

## Test

`no_key_that_a_file_names_is_minted_before_its_row_is_loaded`

## Cost

A load of a file with minted keys takes one more transaction in each shard that would mint them. All its rows with such keys then count as possibly
used before, so in a world that has deleted rows they carry the trail of [backup-8](backup-8-reloaded-row-lost-from-view.md).
