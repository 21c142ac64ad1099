# hooks-10: A clock that is a day ahead for a second stops repeating timers for a day

**Status:** fixed

## How it showed

After the jump, timers of 200 ms fired no more, also after a restart.

## Cause

A timer that fired under the wrong clock was set for a day ahead, and nothing looked at it again.

## Fix

A writer notes the repeating timers that are due over an interval and a second ahead: when it begins, when its clock goes back, and when a row arrives. If one still is an interval later, it goes back to the times that it has skipped.
Setting it again at once would have let a clock that is behind for a moment fire a daily timer early.

## Test

In `crates/shard/tests/shard/ticks.rs`: `a_repeating_timer_goes_on_after_a_clock_that_was_ahead_has_been_corrected`. `a_clock_that_is_behind_for_a_moment_makes_no_repeating_timer_fire` guards the wait. The simulator excuses only the repeating timers that were first set by a clock that was ahead.

## Cost

A new writer, or one whose clock goes back by over a second, makes one more pass over its timers.

## Review

The first fix set the timer again from the present time. An independent review reproduced on the cores that it then repeated some of its times, and fixed that: see [hooks-180](hooks-180-repeating-timer-repeats-a-time.md).
