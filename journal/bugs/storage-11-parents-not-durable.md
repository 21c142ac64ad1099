# storage-11: A data folder whose parents the node had made was not durable

**Status:** fixed

## How it showed

It was found by reading, and then shown by the test below: a power cut took the whole folder.

## Cause

Only the folder and its parent were synced.

## Fix

A new data folder's ancestors on the same file system are synced before its identity is written.

## Test

In `crates/storage/src/fault_tests`:

- `the_parents_that_a_node_makes_for_its_folder_are_durable`

## Cost

None.

## Review

An independent review gave a real node a folder three new levels deep, made its folder syncs fail from each of 12 places on, and started it again. After a founding and a power cut in a model of the disk, the folder was there each time.
