# season-15: A bad publish's new table can never be given up, if an `.orIn()` or a `t.owner()` has named it

**Status:** partly fixed
**Class:** other broken promise

## How it showed

An independent tester of a studio's routine (a model) found it on real processes. A publish added a room and a table of owners that no row used. Both were then refused under `--drop`, against the runbook.

## Cause

`owners_may_follow` and the rooms' `may_follow` do not ask whether any row has such a place. An event cannot be dropped either.

## Fix

`--drop` takes a table out of those lists if no row names it. To look while the game runs would prove nothing, since the bad game can make such a row between the look and the publish, and the row would then be deleted with its owner or room. An exported world runs nothing, so the publish reads all rows there, after it has seen that no work is under way. In any other phase the refusal says how to get there.

To keep the dropped table in the stored lists would need no pause. But its rooms' contents and its owners' rows would be deleted, in a game that has no `onEvict` any more, and every reader of places would have to know of tables that are gone.

## What is left

Such a table cannot be dropped without that pause. An event cannot be dropped, nor lose an owner or a room. Logs and streams still have such events, and no row shows them. The damage can be stopped all the same, by copying the declaration.

## Cost

The world takes no calls from the export until the publish, which reads the whole world once more.

## Test

`a_table_that_places_name_is_given_up_once_an_exported_world_has_no_row_there` in `crates/zonedb/tests/cluster/backup/undoing.rs`. It was seen to fail without the fix.
The finder's script drops the tables while the game runs, which is still refused. It is kept as [`season/15_bad_publishs_table_cannot_be_given_up.py`](../../testing/known-bugs/season/15_bad_publishs_table_cannot_be_given_up.py), and is expected to fail.
