# edges-911: An area with an order and a limit costs more the more rows have changed since its client's position

**Status:** open

## How it showed

An independent tester of the fix of [edges-483](edges-483-world-falls-behind.md) measured on real processes that such a query cost twice as much at 50 s behind as at 10 s. No broken promise has been traced to it.

## Cause

A limit is filled from a sorted index of the mirror's head (`Cursor::read` in `crates/gateway/src/stream/top.rs`). That is no use for a row that has changed since the frame's position.
So each read looks up and discards such entries, and ranks the old value of every row in the area that has changed since. It does that again each time that it doubles its batch.
The cost stops growing once all the table's rows in the zone have changed, and it is counted as work.

## Fix

None has been built. A larger first batch would save the repetitions, but not the pass over the old values, and would cost more for the many clients that are only slightly behind.
A full fix needs an index that keeps overwritten values in order of rank for the whole retention. That adds work and memory to each change of an ordered column, and could not be measured under load in time.

## Test

`a_limit_is_filled_at_the_same_cost_however_many_rows_have_changed_since` in `crates/gateway/tests/gateway/long_work.rs` is expected to fail. A frame counts 0.37 ms when 3,000 rows have changed since, and 1.97 ms when 15,000 have.

## Cost

None.
