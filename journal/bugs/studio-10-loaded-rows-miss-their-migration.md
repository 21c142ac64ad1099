# studio-10: Rows that were loaded from an earlier export never got the migrations since

**Status:** fixed

## How it showed

An independent tester who followed the runbooks (a model) undid a bad publish that had migrated gold into two new columns. The five players whom it loaded from the earlier export had nothing in either.

## Cause

An export did not say which migrations its rows had had, and a load took every row for one of the running game. So did `zonedb share`.

## Fix

Each exported line, and `shared-tables.json`, lists the migrations of its table. `load` and `share` refuse exported rows whose list differs from the world's. That includes rows with a migration that the world lacks, which would later get it a second time. The runbook has the rows migrated in a staging world, which needs no second way to run a migration.

## Test

`backup::migrations::rows_that_a_bad_publish_deleted_come_back_only_with_its_migration` follows the runbook.

## Cost

Two sound loads need `--ignore-migrations`: one of release 0.3's exports into a table that has had a migration, and one into a new world whose game no longer exports an old migration. Release 0.3 refuses the new lines of a migrated table.
