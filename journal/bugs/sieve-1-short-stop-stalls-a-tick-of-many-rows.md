# sieve-1: A short stop stalls a costly tick of many rows for minutes

**Status:** fixed
**Class:** hang or crash

## How it showed

An independent tester of ticks (a model) found it on real processes. A tick of 1 s over 40 rows does work in proportion to `elapsed`, and about 6 s fit into a run. After a stop of 10 s hardly a row had a run in the next 200 s. No time is lost, and release 0.5 stalls too.

## Cause

`timers/debts.rs` finds a part for each row, so every row runs away with the whole debt, and again at each doubling. Each runaway suspends the whole tick for seconds, which adds to every debt. While the tick is throttled, the shorter retry is left out too.

## Fix

Once a row has run away with more than one interval, the tick has a ceiling, and its other rows double their parts only below that length. They try more in passes that grow ever rarer, until one of them runs away too.

The first design had only those tries, which go to the rows in turn. Its test showed that a cheap row behind twenty costly ones would then never catch up. So a row whose last run took under a quarter of the runaway's time is not held back.

## Cost

After an outage, one row's runaway has the zone's other rows paid in parts, over a few periods, where each used to try the whole time at once.

## Test

`forty_rows_catch_up_with_hardly_more_runaways_than_one_and_hold_back_no_cheaper_row`, in `crates/shard/tests/shard/elapsed.rs`. It fails without the ceiling. The finder's script holds.
