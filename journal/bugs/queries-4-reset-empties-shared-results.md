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

## A second case

Seed 82000204 of the simulator's `--focus stale-copies` broke S6 on `ef05a4d2`. A client resumes beyond the retention, while its gateway can read only an old copy of the shared shard, at position 16.
It gets a reset without a snapshot for either of its two subscriptions, and they stay without a result for 1.7 s, until the gateway has a later copy. It has not been shown on real processes.

`try_frame`, in `crates/views/src/stream/advance.rs`, asks once whether the reset must wait for the shared shard, and position 16 is enough then. `thin_sources` next forgets a late zone that had answered the client, and takes over that zone's need for position 18.
`Draft::begin` now finds that neither query can start, and leaves both out of the frame.

The question is now asked again after `thin_sources`. `a_reset_waits_for_the_shared_tables_that_a_settled_zone_needs`, in `testing/sim/tests/seeds.rs`, runs that seed, which shows the case only as long as its timing stays. No independent tester has attacked this change.
