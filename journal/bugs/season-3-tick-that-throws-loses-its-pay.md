# season-3: A tick that throws loses its pay for good

**Status:** fixed

**Class:** lost data

## How it showed

An independent tester of a game's life over a season (a model) found it on real processes. A bad publish made a tick throw for 12 s, and the next mended it. The hero was paid for 5 s of 18. It was known as k-tick-throws.

## Cause

`run_tick` ended the row's turn before it looked at the result. A row that a throttled tick left out lost its turn too.

## Fix

A run that throws, goes beyond a limit or is left out keeps its row's last turn, in the entry that rows in transit already had. So the debt survives moves, failovers and restores, with no new record. Only `ctx.reject` still uses up the time.

A run can use up its budget just because `elapsed` is long, as a loop over the periods of an outage does. To keep its time would then end the tick for good, against T1, and to drop it would lose the pay of a publish with an endless loop.
So such a row catches up in parts. The first rule for that ended some ticks all the same, and [chimes-1](chimes-1-outage-ends-a-tick-for-good.md) has the one that replaced it.

A repeating timer that throws has still fired, as C9 says. It has no `elapsed` by which a later run could make up for that.

## Cost

Published games change. A tick that throws in order to skip a period is now paid for that period later.
A row's first failure adds one note to the log, and its recovery another. A zone makes an empty transaction when such notes fill a batch.

## Test

`the_time_in_which_a_tick_failed_is_paid_for_after_the_fix_through_moves_failovers_and_restores` and two further tests in `crates/shard/tests/shard/elapsed.rs`, and `a_tick_that_fails_for_many_rows_makes_no_large_batch` in `ticks.rs`. The first and the third fail without the fix. The other two guard against its side effects.
`a_tick_goes_on_after_an_exception_and_skips_the_periods_that_it_has_missed` expected the loss, and now expects the pay. The simulator's tick `feed` now throws in one run of twenty, and must still be paid exactly. The finder's script failed before the fix, and holds with it.
