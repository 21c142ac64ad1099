# sieve-2: A row that moves in each period, behind a row that always fails, never has its tick again

**Status:** fixed
**Class:** hang or crash

## How it showed

An independent tester of ticks (a model) found it on real processes. The tick threw on one row of each zone. After a pause of 9 s, a hero whose runs were sound for two intervals, and who crossed a border in each period, had no run in 30 s. It came with the fix of [chimes-1](chimes-1-outage-ends-a-tick-for-good.md), and was in no release.

## Cause

Once a row of a pass had gone unpaid, the shorter retries of the others waited for the next period. The part is only in the writer's memory, and is dropped when the row leaves.

## Fix

A shorter retry waits only if its row has run away, and an earlier row of the pass has run away and gone unpaid, since only that is costly. In that case the tick's [ceiling](sieve-1-short-stop-stalls-a-tick-of-many-rows.md) remembers the length while the row is away, so the row has a short run when it comes back.

## Test

`a_row_behind_one_that_always_fails_has_its_shorter_run_in_the_same_period` and `a_row_that_moves_in_each_period_has_its_tick_behind_rows_that_always_fail`, in `crates/shard/tests/shard/elapsed.rs`. Each failed without its part of the fix.
