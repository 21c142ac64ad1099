# tools-6: An export of one table deleted another's unmigrated rows

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) exported a table of which three rows failed their migration, and then another table to the same folder. The folder then lacked the three rows, and no longer showed that.

## Cause

Every export replaced or deleted `unmigrated.ndjson`, which all tables share.

## Fix

An export replaces only the lines of the tables that it writes. `shared-tables.json` is still replaced whole, since `zonedb share` would set any table that was kept there back to its earlier rows. Each shared table has a file of its own too.

## Test

The test in `crates/zonedb/tests/cluster/backup/migrations.rs` that reads `unmigrated.ndjson` first exports another table to that folder.

## Cost

None.
