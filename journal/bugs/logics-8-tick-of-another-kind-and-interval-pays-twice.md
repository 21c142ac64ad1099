# logics-8: A tick pays twice in a period if both its kind and its interval change

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. A publish turned a daily `everyRow` into an hourly `everyZone` of the same name, or the reverse, and a player was paid twice in one hour (T1).

## Cause

`take_up_interval` looked for the tick's former interval only under its present table.

## Fix

It looks under every table for which the tick has run, and under the zone. It bars the periods that each former interval may have used, and records the new interval in all those places.

## Test

`a_tick_whose_kind_and_interval_change_together_does_not_run_again_in_its_period` in `crates/shard/tests/shard/ticks.rs`.

## Cost

A tick that moves to another table and changes its interval at once may skip its first period.
