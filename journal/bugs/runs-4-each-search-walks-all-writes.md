# runs-4: Each search walks all the rows that the run has written

**Status:** fixed

## How it showed

An independent tester of the game's runtime (a model) found it on real processes. A run that made an empty search before each of 3,000 inserts used up its time.

## Cause

A draft tested each of its writes at every search, and a deletion searches for owned rows.

## Fix

The writes have indexes of their own (`txn/overlay.rs`). A loop that takes the first row and deletes it was quadratic too, since the stored index still names the deleted rows. So a draft also remembers the stretches of those that it has passed over.
Writing into the writer's indexes and undoing that would have been shorter, but a failed run would no longer leave nothing to undo.

## Test

In `crates/shard/tests/shard/charges.rs`, `a_search_takes_no_time_for_the_other_rows_that_its_run_has_written`. A test in `paging.rs` holds every search against `ctx.get`.

## Cost

A run that searches after writing builds a small index. That was not measured.
