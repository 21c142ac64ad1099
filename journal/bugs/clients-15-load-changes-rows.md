# clients-15: `world.load` changed its rows

**Status:** fixed

## How it showed

`NaN` became null, and a struct with a field `owner` was refused.

## Cause

Rows went through JSON, and every object with that member was taken for a place.

## Fix

Numbers that are not finite are refused, and only the table's place is rewritten.

## Test

In `crates/zonedb/tests/cluster/game_tests.rs`: `loaded_rows_are_not_changed`.

## Cost

None.

## Review

An independent review found that `NaN` in a list and `-Infinity` are refused, and that a part of a buffer loads as it is. Some other values are still changed: [clients-324](clients-324-load-drops-a-map.md).
