# hooks-180: After a clock has come back, a repeating timer fires twice for some of its times

**Status:** fixed

## How it showed

`testing/audit/record/run --seed 5122 --with jumps` reported `C9 (clock)` 34 times. Nodes' clocks jumped 25 s ahead for up to 4 s, and back.
A timer of 250 ms fired for its 33rd time while the clock was ahead, and again when the true time got there. In that run 26 times of timers had two firings.
After the jump the timers also fired between their original times. Timers that do not repeat were not affected.

## Cause

This was found from outside. The fix of hooks-10 set a repeating timer again from the present time once it had been due too far ahead for a whole interval.
The timer then had a new phase, and no memory of the times for which it had fired. C9 promises one firing for each time.

## Fix

A timer that skips ten seconds or more of its times remembers that gap (`crates/shard/src/timer_gaps.rs`). When the clock has come back, it fires for the times of the gap, and then goes on after the last time that it has used.
It keeps its phase. Of more than eight spans the shortest is forgotten, which can only make it wait.

The checker's C9 and the record check took a timer's times to rise. They now remember each time that has fired. The checker lets a timer go back only where the log says so, and the record check only in a run with wrong clocks.

## Test

In `crates/shard/tests/shard/ticks.rs`: `a_repeating_timer_skips_the_times_for_which_it_fired_while_the_clock_was_ahead` and `a_repeating_timer_keeps_its_times_and_repeats_none_through_jumps_moves_and_failovers`.
The command above now holds.

## Cost

A timer waits out the times for which it has fired under a fast clock, as a tick does. One that was first set under such a clock waits for its first time, as in release 0.2.0, and the simulator excuses that case again.
A timer with gaps has a new encoding, with about 16 more bytes of log for each gap at each firing. Stories have a new request, `Rewind`.

## Review

An independent review made the clock jump 40 times in four patterns, with moves and failovers, so that gaps had to be forgotten. No time had two firings, and the timer went on (`a_repeating_timer_repeats_no_time_and_goes_on_after_more_jumps_than_it_can_remember`).
The changed checks of C9 still forbid a second firing for a time, and one before the first time.
