# edges-910: A query by keys with a limit costs more the further behind its client is

**Status:** fixed

## How it showed

An independent tester of the fix of [edges-483](edges-483-world-falls-behind.md) found it on real processes. 300 players each watched the best 5 of 20 rows by their keys, most of which changed about once in 15 s, in a zone with 20,000 changes a second.
When they resumed 46 s behind, they took 25 to 60 s to catch up (L1).

## Cause

To find the value that a row had at an old position, a mirror read forward from there to the row's next change. For a row that seldom changes, that was much of the history, and a limit needs the values of all its keys for each frame in which one changes.

## Fix

The search also goes back from the row's present value, from change to change, which soon finds a row that seldom changes (`History::find_lost`). The two directions take turns, and do about the same work.

The cost is that of the shorter way, so it can still grow with the distance, up to that of a pass to the row's next change. That is so for a row that has since left its zone or been deleted, and for one that was still for long and then changed often.

## Test

`reading_rows_that_seldom_change_by_key_costs_no_more_for_being_further_behind` in `crates/gateway/src/mirror/tests.rs`. Without the fix, ten times the distance cost ten times the work.
`rows_that_are_read_by_key_at_an_old_position_have_the_values_that_they_had_then` checks the answers.

The tester's script then ran once each on the code before and after the fix, side by side on a busy machine. The crowd caught up within 30 s before, and within 15 s after.
An earlier pair of runs stopped before the absence, because the machine was too slow for the crowd to keep up.

## Cost

A search that the pass forward wins can take about twice as long as it did, unless it ends within the first 1,024 changes. No memory is added, and no work for a commit.
