# logic-701: A run that changes nothing is logged, if it cancels a timer that is not set

**Status:** fixed

## How it showed

An independent tester of the core found it on real processes. The handler of a repeating timer only cancelled a timer that its row did not have, and 80 firings logged 80 transactions. A tick did the same on a row with a repeating timer.

## Cause

A repeating timer whose run changes nothing moves on only in the writer's agenda. A run that touched the row's timers began with those of the agenda, and was then compared with the logged ones, so it always seemed to have changed them.

## Fix

`Plan::changes_nothing` compares with the agenda.

## Test

`runs_that_cancel_a_timer_which_is_not_set_write_nothing`, in `crates/shard/tests/shard/ticks.rs`.

## Cost

None.
