# queries-583: Moving or deleting many rows that are on one spot takes a gateway quadratic time

**Status:** fixed

## How it showed

In a test, 10,000 rows on one spot were moved twice and deleted. The mirror's index made 98 million comparisons, in work that cannot be put off (L5).

## Cause

A row was looked for in its bucket of the grid from the front, and no grid separates rows that are on one spot.

## Fix

A hash table has the index of each row beyond its bucket's first 256.

## Test

`a_row_is_moved_or_removed_without_a_look_at_all_others_on_its_spot` in `crates/gateway/src/mirror/buckets.rs`.

## Cost

An entry of 16 bytes for each such row.
