# replication-5: A purge filled the disk to the last byte

**Status:** fixed

## How it showed

After a burst of writes, 90 MiB of copies lay beside the files that they were to replace, and the node could not open its disk again.

## Cause

A purge copied everything before it deleted anything. It could use all the room if a figure from the core, which was old, said that the copies would fit.

## Fix

The purge counts what it would copy. Unless all of it fits beside the reserve, it copies and deletes one file at a time (`disk/purger.rs`), and leaves the room that opening the disk needs.

A disk that an earlier release has already filled has no room for the manifest that deleting a file takes. So a start on a full disk empties files instead, which takes no block (`disk/room.rs`).
It tries the oldest files and the newest copies, and empties one only after it has read the log without it and found just the same. An empty file beside it tells a start after a crash that this was meant.
If every file holds something that no other does, the disk is too small for its data, and only an operator can make room.

## Test

In `crates/storage/src/fault_tests`:

- `a_purge_leaves_the_room_to_open_the_disk_again_though_more_is_wanted_than_it_was_told`
- `a_disk_that_has_no_room_for_all_that_is_wanted_is_purged_a_file_at_a_time`
- `a_purge_on_a_cramped_disk_loses_nothing_in_a_power_cut`
- `a_disk_that_an_earlier_release_has_filled_to_the_last_byte_makes_room`
- `so_does_one_that_is_full_of_unfinished_copies_and_it_loses_nothing`

## Cost

On a nearly full disk, a purge looks at the index of every record for each file that it deletes. A start with less than 8 MiB free reads the whole log once more for each file that it tries. The tests use a quota, and no real file system has been filled.

## Review

An independent review killed release 0.2.0 in the middle of a purge, and started this release with 0, 4, 12 and 30 MiB free. It became whole each time, with every call. In those runs the start itself freed the unused end of the newest files, and the limit took effect only after the log was open. Three runs of the first script did not get release 0.2.0 stuck, so no folder that was really stuck has been tried.
