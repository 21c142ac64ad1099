# knots-2: A tick that was not throttled skipped rows on which it had once run away

**Status:** fixed

## How it showed

An independent tester of recent fixes (a model) found it on real processes. An `everyRow` looped on two of three farms. The first period after the publish that corrected it paid only two farms.

## Cause

The fix of logic-2412 had such rows take turns, and skipped those whose turn it was not even if the tick owed nothing. A publish did not clear the list either.

## Fix

A row is skipped only if the tick is throttled at that moment, and a publish forgets the rows.
So that the first endless row cannot keep out a later one that has recovered, a pass that could afford one of them also tries one more, in turn.

## Test

`a_tick_that_is_not_throttled_skips_no_row` and `a_publish_forgets_the_rows_on_which_a_tick_ran_away`, in `crates/node/tests/node/slow_scripts.rs`.

## Cost

The extra try is charged, so the share is the same, but turns come half as often. Two runs of the full 250 ms can take the debt just over 1 s, and the whole tick then waits until the excess is paid.
After a publish that does not correct the tick, it must find its endless rows again.
