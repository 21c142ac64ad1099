# hooks-203: After a clock has been set back, ticks wait for as long as it went back

**Status:** open

## How it showed

A clock ran a minute fast for over a minute, and was corrected. The zone's ticks did not run for that minute. Release 0.2.0 said that a tick then "carries on from the new time and does not wait".

## Cause

The fix of [hooks-4](hooks-4-clock-jump-repeats-a-period.md) skips every period in which the tick has taken effect.

## Fix

None is possible that keeps T1. Every period that the corrected clock shows has had its run. A further run must therefore repeat a period, or come before its period begins, or be given a `ctx.now` from the past, by which its timers would fire early.
A zone also cannot tell a corrected clock from one that has just gone wrong. A wait is the least harm, since a repeated period pays out twice, so the fix of hooks-4 stays.

The wait covers only the periods that have run, and `zonedb status` lists it. Publishing the tick under a new name ends it at once.
If only the writer's clock is behind, handing the zone to another replica would end it too. That has not been built.

## Test

In `crates/shard/tests/shard/ticks.rs`: `a_tick_carries_on_after_a_clock_that_was_fast_for_long_has_been_corrected`, which is expected to fail, and `a_tick_waits_only_for_the_periods_that_it_has_run_and_not_at_all_under_a_new_name`.

## Cost

None.
