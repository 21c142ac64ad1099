# ops-11: A publish removed a migration that a moving row still needed

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) let a row whose migration had failed cross a border again and again. A publish that removed the migration was accepted.

## Cause

The check added up counts that the shards had taken at different times.

## Fix

A row that every count misses has arrived somewhere meanwhile. So the check also reads the zones' logs from before the counts until after them, and looks for arrivals of rows that are behind. `zonedb status` still shows the plain sum.

## Test

`backup::files::a_migration_cannot_be_removed_while_a_row_that_needs_it_keeps_crossing_a_border` shows that the logs are read. It does not force the race, which the tester's script does.

## Cost

A publish to a world that has had a migration or a drop asks for the status twice more, and reads the commits of that moment.
