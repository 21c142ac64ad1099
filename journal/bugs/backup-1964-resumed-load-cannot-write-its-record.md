# backup-1964: A load that was resumed in a restored world began anew if it could not write `FILE.resume`

**Status:** fixed

## How it showed

It was found by reading the code during the fix of [backup-1962](backup-1962-restore-into-a-finished-load.md), and a test on real processes confirmed it.
The command said that it was continuing an unfinished load, warned that it could not update `FILE.resume`, and made the rows without keys again. A read-only folder is enough.

## Cause

A load that cannot record its job runs as a new job without a record. That also happened when it had just found an earlier job to go on with.

## Fix

In that case the command loads nothing, and says which file it cannot write.

## Test

`a_restored_world_loads_nothing_while_it_cannot_record_that_it_goes_on_with_a_load`, in `crates/zonedb/tests/cluster/backup/games.rs`, fails without the fix.

## Cost

To resume a load in a restored world, the rows and `FILE.resume` must be in a folder that can be written.
