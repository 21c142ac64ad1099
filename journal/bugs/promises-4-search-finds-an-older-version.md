# promises-4 = logic-27 = checks-14: `ctx.nearby` finds an older version of a row although it has read the newer

**Status:** fixed

## How it showed

A row landed in the circle and stepped out again. The search read the step, and returned the row where it had landed.

## Cause

Copies were tested against the circle before the versions of one row were compared. The checker did the same.

## Fix

Both take each row's newest version first. That is not enough if the newer version is out of reach or deleted, so border updates also say which envelopes have arrived, and a copy in transit whose arrival has been read is dropped.

## Test

In `crates/shard/tests/shard/borders.rs`: `a_search_does_not_find_an_older_version_of_a_row_whose_newer_one_is_out_of_its_circle` and `a_search_does_not_find_a_stale_copy_of_a_row_that_has_come_and_gone_again`.
In the simulator: `it_finds_a_search_that_sees_a_row_in_transit_after_its_arrival`.

[logic-180](logic-180-search-finds-a-row-that-has-left.md) was the rest of this bug, and has tests of its own.

## Cost

Border updates between servers have a new field. A search looks each row up in each neighbour that it reads.

## Review

An independent review found the checker's new T3 at least as strict as the old: both compare an exact checksum, and the old one ignored versions out of reach too.
The words "within reach" in `docs/guarantees.md` promised less than release 0.2.0 did, and went with the fix of [logic-180](logic-180-search-finds-a-row-that-has-left.md).
The record check reported a search that dropped a copy in transit whose arrival it had read in a third zone. That is the fix at work, and the check, which knew it only for the search's own zone, now allows it.
