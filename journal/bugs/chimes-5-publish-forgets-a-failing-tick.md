# chimes-5: A publish forgets a failing tick, and does not run it again

**Status:** fixed

**Class:** other broken promise

## How it showed

An independent tester of ticks and timers (a model) found it on real processes. A daily tick threw. After a publish that left it wrong, `zonedb status` showed nothing until the next day. After the publish that mended it, the day was not paid until the next period or a change of writer. Release 0.5 has this bug too.

## Cause

A publish cleared the record of failures, but the tick that it kept still knew that this period's pass had been made.

## Fix

If a tick's latest pass has left a row unpaid, a publish has that pass made again once it is over, just as a new writer makes it ([panel-1](panel-1-new-writer-forgets-a-failing-tick.md)).
A pass takes rows in order, so a failed row that comes before one whose run took effect in this period is only tried without effect. `zonedb status` then shows whether the fix works, and the row is paid for both periods in the next.

## Cost

One more pass over a failing tick's table at each publish.

## Test

`a_publish_runs_a_failing_tick_again_in_its_period_and_repeats_no_run_that_took_effect` in `crates/shard/tests/shard/ticks.rs`. It was seen to fail without the fix. The finder's script failed before the fix, and holds with it.
`a_publish_forgets_the_rows_on_which_a_tick_ran_away` in `crates/node/tests/node/slow_scripts.rs` expected exactly one turn of a mended row in the 30 s after a publish. It now expects exactly two, since the row also has the one that it had missed.
