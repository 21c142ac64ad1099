# k-large-zone: A zone of millions of rows waits for seconds at each change of writer, and one script can hold its node

**Status:** partly fixed
**Class:** hang or crash

## How it showed

A reviewer of the documents and the code (a model) listed it. Such a zone refuses calls for 3 to 10 s, and the directory moves its writer like any other. A wide `ctx.between`, a border's snapshot or a shared index stalls the node's other zones. So does one script that runs away, for about 270 ms (k-long-run). The promise concerned is L3.

## Cause

Only writers keep indexes, and those steps are not done in slices. [The entry on large zones](../large-zones.md#measured) has the figures.

## Fix

Two of the three steps are now [done in slices](../waiting-in-slices.md#the-exceptions-for-a-large-zone): a border's snapshot, once the upgrade is finalized, and a shared table's new index.

## What is left

The wait at a change of writer, the script that runs away, and the wide search. A search returns its rows in the order of their keys, so it must see its whole range to find the first few. To stop it at its steps would fail searches that games make today.
To walk the table by key instead helps only if keys and values are unrelated, which a time of creation and a generated key are not. Neither was built.

Still to try: move no such writer for balance, and give a function that has run away a lower limit.

## Test

`a_snapshot_in_parts_is_read_only_once_it_is_whole_and_has_the_changes_of_that_time`, `a_search_of_a_shared_table_waits_for_an_index_that_is_built_in_slices_while_the_rows_change` and the border in `no_turn_does_more_work_in_a_zone_that_is_four_times_as_large`, in `crates/shard/tests/shard`.
What is left has none, since only a timing shows it.
