# runs-6: A tick takes effect twice in one period, after a publish shortens its interval

**Status:** fixed

## How it showed

An independent tester of the game's runtime (a model) found it on real processes. A daily payout ran at 07:02, was made hourly, and paid again at once.

## Cause

Only the start of a run's period is recorded, which was midnight.

## Fix

A zone records every tick's interval. When that changes, the last run counts as made at any time in its period up to now, which bars the new interval's current period. The turns that a moving row carries are converted in the same way.
Recording each run's time would be exact, but needs new records, and would not cover the runs of release 0.3.

## Test

In `crates/shard/tests/shard/ticks.rs`, `a_tick_does_not_run_again_in_a_period_that_a_publish_has_shortened`.

## Cost

After such a publish a tick may skip its current period, and those of the next second, although it had not run in them.
