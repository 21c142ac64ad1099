# backups-7: A world that was filled from an export took a stranger's rows under the same keys

**Status:** fixed

## How it showed

An independent tester of backups (a model) moved a world to a larger grid, and then loaded a sword from an unrelated world. It went into a live player's chest.

## Cause

A load recorded its keys as skipped, with no cluster.

## Fix

It records them under the cluster that has minted them, also if the new grid lacks the shard that did. Keys that come without a cluster become the world's own. [The design](../keys-of-two-worlds.md) has the options.

## Test

`loading::a_world_that_was_filled_from_an_export_guards_every_key_that_its_rows_name`.

## Cost

It needs cluster version 2. Keys that were loaded before that have no record, and are not guarded. An export is refused after a CSV file that names the same keys.
