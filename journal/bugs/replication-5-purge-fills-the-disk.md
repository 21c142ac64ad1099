# replication-5: A purge filled the disk to the last byte

**Status:** fixed

## How it showed

After a burst of writes, 90 MiB of copies lay beside the files that they were to replace, and the node could not open its disk again.

## Cause

A purge copied everything before it deleted anything. It could use all the room if a figure from the core, which was old, said that the copies would fit.

## Fix

The purge counts what it would copy. Unless all of it fits beside the reserve, it copies and deletes one file at a time (`disk/purger.rs`), and leaves the room that opening the disk needs.

## Test

In `crates/zonedb/src/disk/fault_tests`:

- `a_purge_leaves_the_room_to_open_the_disk_again_though_more_is_wanted_than_it_was_told`
- `a_disk_that_has_no_room_for_all_that_is_wanted_is_purged_a_file_at_a_time`
- `a_purge_on_a_cramped_disk_loses_nothing_in_a_power_cut`

## Cost

On a nearly full disk, a purge looks at the index of every record for each file that it deletes.
