# panel-1: The console forgets a failing tick when its zone changes writer

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of the console (a model) found it on real processes. An hourly tick always threw. After a change of writer the console said "healthy" until the tick's next period.

## Cause

Only the writer's memory had the failure, and the failed run counted as a turn, so the next writer did not try it.

## Fix

A failed run is no turn ([season-3](season-3-tick-that-throws-loses-its-pay.md)), so a new writer runs it again at once.
That is not allowed for a row behind the last run that took effect in the period. For those, the writer picks up to eight rows that are behind their zone's turns, and makes runs that take no effect, until one fails.

To store the failure would have needed a new layout of checkpoints, and would not have worked before `finalize`.

## Cost

Up to eight more runs of each tick at a change of writer. A repeating timer's failure is still forgotten then, until its next time.

## Test

`a_new_writer_knows_that_a_tick_fails_and_repeats_no_run` in `crates/shard/tests/shard/ticks.rs`. It fails without the fix. The finder has no script.
