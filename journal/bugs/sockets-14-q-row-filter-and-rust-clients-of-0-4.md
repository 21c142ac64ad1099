# sockets-14: A filter with `q.row()` locks out Rust clients of 0.4, which the changelog does not say

**Status:** fixed

**Class:** other broken promise

Found by an independent tester of the clients and the front door (a model).

## How it showed

`zonedb call` of 0.4 could make no call in a game with a filter whose value was a `q.row()` column.

## Cause

Such a filter is in the schema's extension `Conditions`, like the other new kinds of filter. The changelog's table lists those, and left this one out.

## Fix

The table has it now. This corrects a slip in the document alone: the filter is new in 0.5, so no game of 0.4 has it. Leaving `Conditions` out of what clients are sent would serve that library better, but the checker reads a query's definition from the schema that its client was told.

## Cost

None.

## Test

There is none but the finder's script, which reads that table.
