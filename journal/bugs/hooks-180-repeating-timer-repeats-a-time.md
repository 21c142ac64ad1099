# hooks-180: After a clock has come back, a repeating timer fires twice for some of its times

**Status:** open

## How it showed

`audit/record/run --seed 5122 --with jumps` reported `C9 (clock)` 34 times. Nodes' clocks jumped 25 s ahead for up to 4 s, and back.
A timer of 250 ms fired for its 33rd time while the clock was ahead, and again when the true time got there. In that run 26 times of timers had two firings.
After the jump the timers also fired between their original times. Timers that do not repeat were not affected.

## Cause

This was found from outside. The fix of hooks-10 sets a repeating timer again from the present time once it has been due too far ahead for a whole interval.
The timer then has a new phase, and no memory of the times for which it has fired. `docs/guarantees.md` describes this, but C9 promised one firing for each time.

## Fix

None yet. The timer could keep its phase and skip the times that have taken effect, as ticks do since hooks-4.

## Test

`a_repeating_timer_skips_the_times_for_which_it_fired_while_the_clock_was_ahead`, in `crates/shard/tests/shard/ticks.rs`, is expected to fail.
The command above. Any run of the record check with wrong clocks can show it.

## Cost

None.
