# sieve-1: A short stop stalls a costly tick of many rows for minutes

**Status:** open
**Class:** hang or crash

## How it showed

An independent tester of ticks (a model) found it on real processes. A tick of 1 s over 40 rows does work in proportion to `elapsed`, and about 6 s fit into a run. After a stop of 10 s hardly a row had a run in the next 200 s. No time is lost, and release 0.5 stalls too.

## Cause

`timers/debts.rs` finds a part for each row, so every row runs away with the whole debt, and again at each doubling. Each runaway suspends the whole tick for seconds, which adds to every debt. While the tick is throttled, the shorter retry is left out too.

## A fix to try

Keep one ceiling for the tick, and let only one row of a pass try more. Do not leave out a retry with a shorter part.

## Test

[`sieve/1_short_stop_stalls_a_tick_of_many_rows.py`](../../testing/known-bugs/sieve/1_short_stop_stalls_a_tick_of_many_rows.py) is expected to fail.
