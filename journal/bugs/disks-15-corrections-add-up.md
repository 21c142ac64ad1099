# disks-15: Small corrections of a clock add up to a step

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) corrected a lone machine's clock by 0.99 s six times. The world stopped until `accept-time`.

## Cause

A step was measured from where the clock stood at the start, however long ago that was.

## Fix

A step is a jump of over 5 s from where the clock was last confirmed. Smaller corrections add up to one only beyond 30 s, and 500 parts in a million are forgiven, the most drift that NTP corrects.

Forgiving that drift alone left the tester's case, whose corrections came 3 s apart. Following corrections at that rate without a bound would admit a clock that gains eight hours a day.

## Test

In `crates/node/src/time/tests.rs`, `a_burst_of_small_corrections_is_a_step_only_once_it_exceeds_half_a_minute` and `small_corrections_add_up_to_a_step_only_if_no_drift_explains_them`.

## Cost

All clocks together can be led astray by 30 s, and by 43 s a day, with no stop.
