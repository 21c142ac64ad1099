# queries-5: One guest stops a gateway for everybody by carrying many small rows over a border

**Status:** partly fixed

## How it showed

A guest owned 60,000 rows, had 32 subscriptions to the first 20 of them, and stepped into the next zone. A bystander in a third zone waited 13 s to see its own write (L2).

## Cause

A stream searched the frame's history once for each moving row and each subscription, all in one turn. A mirror searched its list of rows in transit once for each row that it released, and so did a stream for each such row that it followed by key.

## Fix

An owner's changes are read once and sorted by row (`ChangesByRow` in `stream/owned.rs`). A survey stops between queries, and so does a draft. A mirror indexes its rows in transit, and those that it has released.
The bystander then waited 0.2 s.

A walk now takes a large transaction about 2,000 changes at a time, by their numbers within it. If a mirror with a wider filter replaces the old one meanwhile, the frame begins again.
For 60,000 rows, near the most that an owner may add itself, that cut the longest turn from 27 ms of counted work to 6 ms.

What is left: `Cursor::read`, `Owner::read`, `Owner::whereabouts` and `Mirror::lost_at` each pass over all the moving rows in one turn, since their indexes cannot be resumed at a row.
`the_rows_that_an_owner_carries_over_a_border_are_followed_in_slices` shows this, and is expected to fail.

## Test

`a_large_transaction_is_walked_in_slices`, `the_rows_that_an_owner_carries_over_a_border_are_followed_in_linear_time_and_a_query_at_a_time` and `a_followed_row_that_is_in_transit_is_found_without_a_look_at_the_others` in `crates/gateway/tests/gateway/long_work.rs`.

## Cost

An entry in a sorted map for each row that has left a zone within the retention. A frame whose survey takes several turns follows its owners' rows twice.

## Review

An independent review found that this fix could lose an owner's changes (queries-580), and that other players' searches still passed over the rows in transit (queries-584). Both are fixed.
