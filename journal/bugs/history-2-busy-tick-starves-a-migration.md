# history-2: A busy tick keeps its zone from ever migrating its rows

**Status:** fixed

**Class:** hang or crash

## How it showed

An independent tester of histories (a model) found it on real processes. After 40 s, none of 1,000 rows had been migrated, and a new subscription had no result.

## Cause

The sweep always came last in a turn, when the tick had used up the slice.

## Fix

The [rotation of chores](../rotation-of-chores.md): a chore that was due and got no run goes first in the next turn.

## Cost

Ticks share their slice with the sweep while it lasts.

## Test

`every_chore_that_is_due_gets_runs_while_each_could_use_up_all_the_time` in `crates/shard/tests/shard/large_zones.rs`. It fails without the fix. The finder's script failed before the fix, and holds with it.
