# logic-180: `ctx.nearby` finds an older version of a row if the newer one is out of reach

**Status:** fixed

## How it showed

After the fix of promises-4, `testing/audit/record/run --seed 5124 --with growth loads --set '{"churn": 0.3}'` reported `T3 (older)` in one run of about 40.
A search read one neighbour at a position where it still held a player. It read another at a position where that player had arrived, 0.4 s later, and had walked beyond the border's reach. It found the older version.

## Cause

A zone was told only of its neighbours' rows within reach, so it could not know that a newer version existed. The same held for a row that the zone itself had just sent far away. The checker ignored such versions too.

## Fix

Of every visible row that has ever changed zones, a zone now tells each neighbour at least the count of its journeys. Such a copy has no cells, and only hides older ones.
The checker compares all the versions at the positions that were read, and T3 again promises the newer of two versions, wherever it is.

## Test

In `crates/shard/tests/shard/borders.rs`: `a_search_does_not_find_a_row_in_one_neighbour_that_it_has_read_to_be_far_away_in_another` and `a_search_does_not_find_a_stale_copy_of_a_row_that_has_come_and_gone_again`.

## Cost

Each arrival, release and deletion of a visible row sends a few bytes to each of up to eight neighbours. Each of their writers keeps about 100 bytes for every such row that has ever changed zones, and border snapshots list those rows.

## Review

An independent review read the fix, and found the checker stricter than before. 500 new seeds of `--focus ticks` passed, and `testing/audit/short` no longer excuses the bug.
