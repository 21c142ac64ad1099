# backup-2191: A load that failed at its release can make rows twice after a thousand other loads and a restore

**Status:** open

## How it showed

The fixer of [backup-2140](backup-2140-missed-release-swallows-a-later-load.md) found it by reading, and an independent tester showed it on real processes. A load failed because one zone missed its release, and it was not run again.
After 1,030 other loads, the world was backed up and restored. Running the first load again there made 30 rows of 20, which breaks O11.

## Cause

A zone that has released a job remembers its parts only through 1,024 other loads. In its own world, the command knows that all the parts are there, and sends none. A restored world may be from any moment, so there it sends them all.

## Fix

None has been tried. Zones could record that a job is complete before any of them releases it, so that a restored world can tell the command to send nothing. That would be a new record in the log.

## Test

`a_restored_world_makes_no_row_twice_if_a_load_failed_at_its_release_long_ago`, in `crates/zonedb/tests/cluster/loading.rs`, is expected to fail.

## Cost

None.
