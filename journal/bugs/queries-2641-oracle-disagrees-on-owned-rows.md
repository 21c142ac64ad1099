# queries-2641: The oracle disagrees with some frames of owned rows

**Status:** open

## How it showed

`ORACLE_SEEDS=1000..4000 cargo test -p zonedb-views --test oracle frames_hold` failed on these seeds, after the fix of queries-2640. Seed 1434 also fails on commit 23eaebad. A change to the engine's prices may shift the seeds.

| Seeds | What was wrong | Who says so |
|---|---|---|
| 1434, 3996 | An `ownedBy` query that a column aims got an insert that it was not owed. In 1434 the row was inserted, left, and was inserted again with the same value as it was forwarded to its owner | The evaluator and the checker |
| 1567, 3494 | Such a query was not sent an insert in a shard that joined during a long frame | Both |
| 3569, 3692 | A frame left a shard that a subscription still touched for an owned row | The checker alone |

In the run with made-up frontiers, seed 833 had an insert that was not owed too.

## Cause

It has not been traced, and nor has whether the engine or its judges are wrong. The [fourth seed of queries-2640](queries-2640-floor-hides-a-short-history.md#the-fourth-seed) shows one way in which the judges are too narrow, but seed 1434 has no joining shard.

## Test

`the_rows_of_an_owner_that_a_column_names_have_just_their_changes` in `crates/views/tests/oracle/main.rs` is expected to fail.
