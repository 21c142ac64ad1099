# logic-420: A row that crosses a border is ticked twice in one period if the zones' clocks are over 10 s apart

**Status:** fixed

## How it showed

This was the exception W13 to T1. A row that had been run for a minute in one zone moved to a zone whose clock was 30 s behind, and was run again in 30 of the same periods.

## Cause

A departing row took along only the periods within 10 s of its zone's clock, and the next zone forgot those after 10 s.

## Fix

A row takes along all the periods in which it may have run, as at most eight spans. When a zone drops a row's entry, those periods join the zone's own past, which every row without an entry takes along. The simulator checks T1 across zones under wrong clocks too.

W13 also said that a crossing row may miss a period. That breaks no promise, since T1 allows at most one run and missed periods are skipped. Nor can it be avoided: a row that is in transit for a whole period is in no zone that could run it.

## Test

`a_row_is_not_run_twice_in_a_period_by_zones_whose_clocks_are_far_apart`, in `crates/shard/tests/shard/ticks.rs`.

## Cost

A row that comes from a zone whose clock is ahead waits out the periods that it has had there, however many they are. That is the wait of [hooks-203](hooks-203-ticks-wait-after-a-clock-is-set-back.md), for one row.
A move logs up to about 130 bytes for each tick of the row's table.
T1 states that wait in its own row.

## Review

An independent review read the fix, and 500 new seeds of `--focus ticks` passed with T1 checked under wrong clocks. One older test now expects a run more, in a period in which the row had not run, which T1 allows.
