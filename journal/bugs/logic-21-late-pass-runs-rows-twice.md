# logic-21 = promises-5: After a late pass, `everyRow` runs rows twice in one period

**Status:** fixed

## How it showed

After five pauses of a node, rows had run twice within one second about 72,000 times.

## Cause

A late pass counted for the period in which it had begun, and the next began at once. The checker went by the same claim.

## Fix

A run counts for the period in which it is made, and the next pass stops at the rows that have had their turn in that period. Each row's `elapsed` counts from its own last turn.
Abandoning a late pass would have starved the highest keys, and waiting for the next period would have halved the rate of a tick that is slightly too slow.

A row that crosses a border also takes along the recent periods in which it may have run, so that a zone which is out of step does not run it in those again (`crates/shard/src/tick_turns.rs`).
That holds for clocks within ten seconds of each other. A first attempt carried only the last period. In the simulator that stopped a row for the whole difference between the clocks at each crossing (`--focus ticks`, seed 1135),
and missed the periods of a clock that had been set back (seed 1384).

## Test

In `crates/shard/tests/shard/ticks.rs`: `a_pass_that_ends_in_a_later_period_runs_no_row_twice_in_it_and_loses_no_time`, `a_new_writer_runs_no_row_again_that_a_late_pass_has_run_in_this_period` and
`a_row_that_crosses_a_border_is_not_run_again_by_a_zone_that_is_out_of_step`, with `a_row_that_has_visited_a_zone_whose_clock_is_ahead_skips_only_the_periods_in_which_it_ran_there`.
In the simulator: `it_finds_a_late_pass_whose_rows_run_again_in_the_same_period`. The checker's T1 now goes by each run's own time.

## Cost

The move of a row whose table has a tick logs that tick's name and periods three more times. A failover in a period that two passes share skips the rest of that period.

## Review

An independent review examined the checker's new T1. Allowing two passes in a period is sound, because each row's periods are now remembered, which is stricter than before.
It had lost one case, a row that runs again in a period that begins at the same time under a changed interval. That is checked again.
