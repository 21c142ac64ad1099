# reports-12: The feed never gave the value of a column that a publish adds

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of SQLite, spreadsheets and S3 (a model) found it on real processes. `zonedb sql` showed an older row with the new column's default, and no line had that value. A column that was dropped and declared again kept its old value in the warehouse.

## Cause

Such a publish rewrites no row, and the lines had only the game's version.

## Fix

A line describes each game once, with lasting ids and defaults, and the guide's loader translates earlier changes to the newest game. See [the design](../a-warehouse-through-publishes.md).

## Cost

With `--tables`, a publish that changes those tables prints one line that may have no change. In a world that commits nothing at all after a publish, the description waits for the next transaction.

## Test

`the_guides_warehouse_equals_the_world_after_publishes_restarts_and_kills`, and `a_feed_keeps_its_table_when_another_takes_its_name_and_prints_both`, in `crates/zonedb/tests/cluster/backup/history.rs`.
They were not run with only this fix taken out. Release 0.5 prints no default, which both need.

The finder's script failed on `5362233a`, and now holds: it only asks that the guide speak of added columns, so the tests above look for the value.
