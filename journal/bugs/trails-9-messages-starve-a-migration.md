# trails-9: A steady backlog of messages keeps a zone from migrating its rows

**Status:** fixed

**Class:** hang or crash

## How it showed

An independent tester of earlier leads (a model) found it on real processes. After 30 s, none of 1,000 rows had been migrated, and none of a dropped table's had been deleted.

## Cause

The sweep always came last in a turn, when messages had used up the slice.

## Fix

The [rotation of chores](../rotation-of-chores.md): a chore that was due and got no run goes first in the next turn.

## Cost

Messages give some of their turns to the sweep while it lasts.

## Test

`every_chore_that_is_due_gets_runs_while_each_could_use_up_all_the_time` in `crates/shard/tests/shard/large_zones.rs`. It fails without the fix. The finder's script failed before the fix, and holds with it.
