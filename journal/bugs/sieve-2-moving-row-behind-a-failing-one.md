# sieve-2: A row that moves in each period, behind a row that always fails, never has its tick again

**Status:** partly fixed
**Class:** hang or crash

## How it showed

An independent tester of ticks (a model) found it on real processes. The tick threw on one row of each zone. After a pause of 9 s, a hero whose runs were sound for two intervals, and who crossed a border in each period, had no run in 30 s. It came with the fix of [chimes-1](chimes-1-outage-ends-a-tick-for-good.md), and was in no release.

## Cause

Once a row of a pass had gone unpaid, the shorter retries of the others waited for the next period. The part is only in the writer's memory, and is dropped when the row leaves.

## Fix

Only the retry of a run that has run away now waits, since only that is costly. What is left is therefore a moving row whose long run uses up its budget, behind a row that always fails. Its time stays owed. That remainder has no test.

## Test

`a_row_behind_one_that_always_fails_has_its_shorter_run_in_the_same_period`, in `crates/shard/tests/shard/elapsed.rs`, failed without the fix.
