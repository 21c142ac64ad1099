# calls-9: A large owner that has walked through about a thousand zones can neither move nor be deleted

**Status:** open

## How it showed

It was found by reading. In the test, the move of an owner of 30 small rows outgrows its bound as the owner walks on. With 65,536 rows and a thousand zones, it would pass the limit of 384 MiB on a transaction, which has not been run.

## Cause

Each owned row carries a trail with a position for each zone that it has left. `owned_bytes` does not count it, so the owner never counts as large, but `measure` does.

## Fix

None has been tried. Count the trails in `takes_rows_along`, or let the rows of a bundle share one.

## Test

`a_move_of_an_owner_stays_bounded_however_many_zones_it_has_walked_through`, which is expected to fail.

## Cost

None.
