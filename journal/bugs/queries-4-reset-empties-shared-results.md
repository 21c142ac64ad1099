# queries-4: A client that is cut while the shared shard is down loses the rows of its shared tables

**Status:** fixed

## How it showed

After the reset a shop of three wares was empty, for as long as the outage lasted.

## Cause

A reset drops every result. After waiting 1 s for the shared shard, it came without the snapshots of shared tables.

## Fix

A reset waits until it can bring back every result of a shared table that it would drop. The client keeps its results, and is told that it is stalled. Sparing those results would have needed a new kind of reset, which older clients do not know.
The checker now allows no reset to leave such a snapshot out, and excuses the wait. The test `a_stopped_shared_shard_stalls_no_other_query_and_no_zone` required the empty shop, and now requires the full one.

## Test

In `crates/gateway/tests/gateway/resuming.rs`: `a_reset_waits_for_the_rows_of_shared_tables_that_it_would_take_away`. In the simulator: `it_finds_a_cut_that_does_not_wait_for_the_shared_shard`.

## Cost

A client that watches a shared table, and is cut while its gateway cannot read the shared shard, gets no frames until it can. Its calls go on, and so do streams that are not cut.
L3 states that wait in its own row. It is milder than a wrong result.

## Review

An independent review agreed with the change to `a_stopped_shared_shard_stalls_no_other_query_and_no_zone`, whose old form required the empty result that is this bug.
It no longer shows that a client which is cut keeps its other queries going during the stop, because they now wait. Resets that are too large still leave results empty ([queries-262](queries-262-large-reset-leaves-results-empty.md)).
