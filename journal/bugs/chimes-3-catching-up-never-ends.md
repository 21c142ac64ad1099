# chimes-3: Catching up never ends if twice the usual time runs away too

**Status:** fixed

**Class:** hang or crash

## How it showed

An independent tester of ticks and timers (a model) found it on real processes. An `everyZone` of 2 s used 55% of a run's steps for each period. After a stop of 4 s it never took effect again, against T1. No release had this bug.

## Cause

After a run had used up its budget, the fix of [season-3](season-3-tick-that-throws-loses-its-pay.md) gave each run twice its usual time, and never less.

## Fix

The rule of [chimes-1](chimes-1-outage-ends-a-tick-for-good.md) goes down to one interval, in the same period. A longer part that has failed is tried again after 1, 2, 4 and up to 256 successes. To try it in every period would get the tick throttled, and its debt would then grow.

## Cost

A tick that can never stand for two intervals runs in every period, but keeps its debt until a publish makes it cheaper, since T1 allows one run in a period. Each try of a longer part shows as a failure in `zonedb status`.

## Test

`a_tick_that_can_stand_for_only_one_interval_runs_in_every_period_and_rarely_tries_more` in `crates/shard/tests/shard/elapsed.rs`. It was seen to fail without the fix. The finder's script failed before the fix, and holds with it.
