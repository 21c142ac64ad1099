# logic-180: `ctx.nearby` can still find an older version of a row, if the newer one is out of reach

**Status:** open

## How it showed

After the fix of promises-4, `audit/record/run --seed 5124 --with growth loads --set '{"churn": 0.3}'` reported `T3 (older)` once.
A search read one neighbour at a position where it still held a player. It read another at a position where that player had arrived, 0.4 s later, and had walked beyond the border's reach. It found the older version.

## Cause

This was found from outside. The fix of promises-4 drops a copy in transit whose arrival has been read, but this copy was from before the departure.
Release 0.2.0 promised the newer of two versions, and `docs/guarantees.md` now promises that only for versions within reach.

## Fix

None yet. The second neighbour's position needs a later position of the first, so a search could know that the first copy may be stale.

## Test

`a_search_does_not_find_a_row_in_one_neighbour_that_it_has_read_to_be_far_away_in_another`, in `crates/shard/tests/shard/borders.rs`, is expected to fail.
The command above. It depends on a race, and showed in one run of about 40.

## Cost

None.
