# storage-5: A running node that met damage threw away its memory

**Status:** fixed

## How it showed

A purge read a record in which a bit had flipped. The node dropped its memory, read the damaged file, and gave the shard up. The same happened to a damaged checkpoint when the disk was full for a second.

## Cause

Any error of a purge counted as a failed disk, and a reopening accepted whatever it found.

## Fix

A purge reports damage as the scrubber does, and the log is written again under the running core. A reopening (`disk/repair.rs`) keeps the memory until it has read the disk back whole, with every byte that this process has synced. It writes again whatever it finds damaged or cannot read, and gives up no group.

## Test

In `crates/storage/src/fault_tests`:

- `damage_that_a_purge_finds_is_reported_and_does_not_fail_the_disk`
- `damage_that_a_reopening_finds_is_written_again_from_memory`
- `damage_to_the_last_batch_that_a_running_node_has_synced_is_not_taken_for_a_torn_write`
- `a_log_with_a_sector_that_is_never_read_again_is_replaced_from_memory`

## Cost

None.

## Review

An independent review flipped a bit in every log file, every checkpoint and the manifest of a running node at once, while syncs, reads and `stat` failed. In three rounds of six it also deleted the log over and over. The node recovered each time, and a restart found the last count.
