# season-16: A feed turned to another table that took its name, and skipped its own table's changes

**Status:** fixed

**Class:** lost data

## How it showed

An independent tester of a world's whole life (a model) found it on real processes. `player` was renamed to `hero`, and a later publish added another `player`. Every run of the feed succeeded, and it had 10 of 20 changes.

## Cause

Each run looked the names up in the newest game, and the cursor did not say what they had meant.

## Fix

The cursor holds the ids of every table that has had each name since the feed began, and the last game in which the names were looked up. Each later game is looked at, even one that ran nothing. A cursor of release 0.5 begins with the game at its place.
Failing when a name passes on was rejected: it stops a warehouse at an ordinary publish, and no choice of names can then ask for both tables' changes in between. See [the design](../a-warehouse-through-publishes.md).

## Cost

A loader of release 0.5 sees the earlier table's old lines and the new table's under one name, as it did before. The command says so on standard error.

## Test

`a_feed_keeps_its_table_when_another_takes_its_name_and_prints_both`, in `crates/zonedb/tests/cluster/backup/history.rs`, which also resumes a cursor of release 0.5.
It was seen to fail with the names looked up afresh.

The finder's script failed on `5362233a`, and now holds: the feed has 20 of 20 changes.
