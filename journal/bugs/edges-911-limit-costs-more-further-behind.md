# edges-911: An area with an order and a limit costs more the more rows have changed since its client's position

**Status:** fixed

## How it showed

An independent tester of the fix of [edges-483](edges-483-world-falls-behind.md) measured on real processes that such a query cost twice as much at 50 s behind as at 10 s. No broken promise has been traced to it.

## Cause

A limit is filled from a sorted index of the mirror's head (`Cursor::read` in `crates/gateway/src/stream/top.rs`). That is no use for a row that has changed since the frame's position.
So each read looks up and discards such entries, and ranks the old value of every row in the area that has changed since. It did that again for each batch of entries, so the cost was quadratic if many entries had to be passed over.
The cost stops growing once all the table's rows in the zone have changed, and it is counted as work.

## Fix

After a pass over the old values, the next one waits until the entries that have been read since have cost as much, or until enough rows are known to fill the limit. The matching rows that are found meanwhile are kept.
So the cost is linear in the changes. With 4,000 and 32,000 changed rows and as many newer ones, a frame counted 2.9 and 44.7 ms, and now counts 1.5 and 12.1 ms.

Each frame still passed over the old values once. That pass is gone too, since an index now [keeps the ranks that rows have lost](../catching-up.md).

## Test

`the_cost_of_filling_a_limit_is_linear_in_the_changes_since` in `crates/gateway/tests/gateway/long_work.rs` is the test of the fix.

`a_limit_is_filled_at_the_same_cost_however_many_rows_have_changed_since` in `crates/gateway/tests/gateway/long_work.rs` is the test of the second fix. Filling the limit counts 0.13 ms when 3,000 rows have changed since, and 0.18 ms when 15,000 have. The frame that did so used to count 0.37 and 1.97 ms.

## Cost

A change of an ordered column adds an entry to each index of that column, which stays for the retention.

## Review

An independent tester checked filtered limits over up to 12,000 changing rows on real processes. In 21,294 frames and 628 resumes it found no wrong row and no reset.
