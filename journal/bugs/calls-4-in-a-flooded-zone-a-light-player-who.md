# calls-4: In a flooded zone, a light player who sends several calls at once has half of them refused

**Status:** fixed

## How it showed

While a hundred players flooded a zone, half of an honest player's bursts of twenty trivial calls were refused as `Overloaded`.

## Cause

Every call used up its caller's turn, so a burst got one call in each round of the heavy callers.

## Fix

A light caller keeps its turn until it has used a quarter of an equal share of the zone.

## Test

In `crates/node/src/load/backlog/tests.rs`: `a_light_callers_burst_runs_at_once_in_a_flooded_zone_until_it_is_light_no_more`.

## Cost

None.
