# upgrades-6: A timer is lost if migrating the rows that it reads uses up its time

**Status:** fixed

## How it showed

An independent tester of upgrades and migrations (a model) found it on real processes. During a slow migration, 3 to 5 of 24 timers ran out of time and counted as fired.

## Cause

A step waited only if its deadline passed inside the migration, and not if it passed in the game's own code.

## Fix

A completing step now waits at every limit. [The design](../committed-work.md) has the rule. A message or request that runs away after migrating a row waits as well, and its payer is not blamed. The end of the sweep ends those rests, and the next run shows what the game's own work takes.

## Test

In `crates/shard/tests/shard/unready_rows.rs`, `a_timer_or_message_whose_time_went_into_migrating_its_rows_runs_after_the_sweep`.

## Cost

An endless handler's message returns only after the sweep. A call or a tick whose time goes into migrating is still rejected.
