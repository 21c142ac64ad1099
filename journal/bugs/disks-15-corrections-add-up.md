# disks-15: Small corrections of a clock add up to a step

**Status:** partly fixed

## How it showed

An independent tester of disks and clocks (a model) corrected a lone machine's clock by 0.99 s six times. The world stopped until `accept-time`.

## Cause

A step was measured from where the clock stood at the start, however long ago that was.

## Fix

That point now follows a confirmed clock at 500 parts in a million, the most drift that NTP corrects.
The tester's corrections came 3 s apart, and still count as a step. Following those would admit a clock that gains eight hours a day.

## Test

`small_corrections_add_up_to_a_step_only_if_no_drift_explains_them` in `crates/node/src/time/tests.rs` makes a hundred corrections on virtual time.

## Cost

All clocks together can be led astray by 43 s a day with no stop.
