# tide-2: A repeating timer fires twice for one of its times

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of the core (a model) found it on real processes. A timer of 40 s changed nothing. Its zone's node was drained 4 s later, and the timer fired again and took effect.

## Cause

The cursor of idle runs ([logics-5](logics-5-idle-repeating-timers-fill-the-log.md)) was noted only with the zone's next transaction.

## Fix

As for [season-6](season-6-daily-tick-runs-again-after-a-restart.md), an empty transaction follows the idle runs of timers whose interval is over a second, and comes before each handover.
A run whose writer crashes before that has committed is like any run that did not commit: it has had no effect, and the timer fires for that time under the next writer.

## Cost

A quiet zone with such timers commits up to once a second, however many there are.

## Test

`a_repeating_timer_s_idle_run_in_a_quiet_zone_is_not_repeated_after_a_failover` in `crates/shard/tests/shard/ticks.rs`. It fails without the fix. The test of logics-5 now expects one transaction for the 600 runs of each minute, and still none for timers of a second. The finder's script holds with it.
