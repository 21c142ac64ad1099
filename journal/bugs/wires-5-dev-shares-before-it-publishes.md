# wires-5: `zonedb dev` migrated shared rows that were already new

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. One save turned prices into cents, with a migration and a new `shared-tables.json`. The file said 300, and the game read 30,000.

## Cause

The file was loaded into the old game first, and was loaded again only if it had been refused.

## Fix

The game is published first, and the file is loaded after every publish, as it is at every start. So the order of the saves does not matter.

## Test

`a_running_world_gets_a_shared_table_and_its_file_is_loaded_on_every_save`, in `crates/zonedb/tests/cluster/dev.rs`.

## Cost

In a development world, each publish undoes what `zonedb share` has changed in the tables that the file names.
