# marks-1: After a power cut, one node's old step stops a world whose clocks are all right

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. After a power cut, one machine of three booted 8 s fast and was corrected, or had jumped before the cut, or had been dead for 26 hours. All clocks were right, but the world waited for `zonedb accept-time`.

## Cause

A starting node shared the step of any clock that it agreed with, although only some steps are evidence that other clocks have made them too.

## Fix

Such a clock is now *suspect*, and most machines outvote it if their own stored times bear the time out. [The design](../time.md#which-steps-speak-against-other-clocks) has the options.

## Test

`a_power_cut_heals_although_one_clock_of_three_has_been_wrong_or_long_away` in `crates/node/src/time/tests.rs`. `zones_agree_on_logical_time_through_jumps_and_restarts_of_wrong_clocks` had been given an operator's word that hid this bug, and is without it again.

## Cost

One more bit in each header between nodes. A world still waits if the suspect clock is one of two machines, or if a clock jumped and no other was heard before the cut.
