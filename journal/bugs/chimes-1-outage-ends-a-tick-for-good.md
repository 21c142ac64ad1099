# chimes-1: One outage ends a correct tick for good

**Status:** fixed

**Class:** hang or crash

## How it showed

An independent tester of ticks and timers (a model) found it on real processes. A tick sent a message for each 10 ms of `elapsed`. After a stop of 45 s its run passed 4,096 messages, and each failure made `elapsed` longer, so it never took effect again, against T1. An integer that left its range did the same. No release had this bug.

## Cause

The fix of [season-3](season-3-tick-that-throws-loses-its-pay.md) kept the time of every failed run, but paid it in parts only after a run had used up its budget. Exceptions, the other limits and the quotas kept the whole debt.

## Fix

`timers/debts.rs` has one rule for all failures. A run that fails with more than one interval is made again at once, with the last part that succeeded or else with one interval. Each success doubles the part.
If one interval fails too, the length is not the only cause. The row keeps its whole debt, and has one run in each period, for all of that and for one interval in turn. A publish tries all of it, so a bad publish loses no time, and one run pays for it after the fix.

These were rejected:

- To halve the part after each failure. A week's debt of a tick of 1 s would take 20 failures, each of which may use a whole budget and get the tick throttled.
- To try the shorter part only in the next period. The parts are in the writer's memory, so a row that moves in every period, or a daily tick whose zone changes writer every day, would never get that far.
- To make every such run again at once. That was built first. It doubled what an endless loop costs, so a sound row beside 50 endless ones had 1,168 of its 1,500 turns in a test of the node. Now, once a pass has left a row unpaid, the shorter parts of later rows that have run away wait for the next period.

## Cost

A tick that always fails has at most one more run in a pass, and the two count as one failure. A tick that fails by chance may be paid in parts without need.
A game that bounds `elapsed` applies its bound to each part. T4's text said that several runs share a failed run's time if it used up its budget, and now says so for any time that one run cannot account for. Their `elapsed` still adds up exactly.

## Test

`a_tick_that_fails_in_any_way_after_an_outage_catches_up_by_itself` and the three tests after it in `crates/shard/tests/shard/elapsed.rs`. The first replaces `a_tick_that_runs_away_after_an_outage_catches_up_by_itself`, has its endless loop among five faults, and checks the total after every period. All four were seen to fail without the fix. The finder's script failed before the fix, and holds with it.

The simulator never made a tick catch up. Its new tick `water` throws in three early runs of ten and goes beyond a limit with more than two intervals. No part may come early, and all must add up exactly.
The simulator's `feed` and the audit's `pulse` hold each run against the time since the last, which a part would break. Their checks are unchanged, and they now throw only in runs of one interval.

The audit's tick `pulse` now throws only in runs of one interval, since its check holds each run against the time since the last. An independent tester of ticks (a model) found that less strict.
The new tick `throb` throws in any run, and the sum of its time is bounded. It still lacks the checks that a tick runs once in a period and has not stopped, and a planted fault.
