# trails-12: While a zone has a backlog of evictions, it runs no tick, timer or message

**Status:** fixed

**Class:** hang or crash

## How it showed

An independent tester of earlier leads (a model) found it on real processes. A bystander had no tick, timer or message for 14.9 s while 30 rooms were emptied. It now goes 0.1 s without.

## Cause

Evictions always came before those, and used up the slice.

## Fix

The [rotation of chores](../rotation-of-chores.md): a chore that was due and got no run goes first in the next turn.

## Cost

A backlog of evictions takes longer in a busy zone.

## Test

`every_chore_that_is_due_gets_runs_while_each_could_use_up_all_the_time` in `crates/shard/tests/shard/large_zones.rs`. It fails without the fix. The finder's script failed before the fix, and holds with it.
