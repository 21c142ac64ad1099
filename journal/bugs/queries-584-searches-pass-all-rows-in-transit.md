# queries-584: One owner's rows in transit slow every other player's searches in its zone

**Status:** fixed

## How it showed

While one player's 60,000 rows were crossing a border, three small snapshots of another player took 12 ms of counted work instead of 0.4 ms. That player was charged for it (L5).

## Cause

Every search by area or by owner looked at all of a zone's rows in transit.

## Fix

A mirror also indexes them by owner, and a search reads only those of its own owner, or those that have none (`Mirror::transits_with`).

## Test

`the_rows_that_one_owner_has_in_transit_cost_the_searches_of_others_nothing` in `crates/gateway/tests/gateway/long_work.rs`.

## Cost

An entry in a sorted set for each row that is in transit, or has left the zone within the retention.
