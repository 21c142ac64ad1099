# studio-12: `world.load` puts rows in other zones than `zonedb load`, so a test passes what a cluster fails

**Status:** fixed

## How it showed

An independent tester who worked as a studio would (a model) loaded twenty rows without keys or places. A call found all 20 in a test, and 5 on a cluster.

## Cause

The testbed had its own copy of the routing, and made rows without trying them first.

## Fix

Both use `NewRow::first_zone`. `world.load` also tries all rows before it makes any.

## Test

`backup::files::a_games_test_spreads_loaded_rows_as_a_cluster_does_and_loads_all_or_none`.

## Cost

A game's test that relied on finding such rows in zone 0 now fails, as the game would.
