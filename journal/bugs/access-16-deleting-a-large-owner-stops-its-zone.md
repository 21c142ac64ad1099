# access-16: Two players stop a zone with gifts and one deletion

**Status:** partly fixed

## How it showed

The deletion of a player who had been given three million rows kept its zone from serving any call for 7 to 8 s.

## Cause

The zone ran no logic until all the rows were gone.

## Fix

The rows are withheld from logic at once, as in [logic-6](logic-6-reply-overtakes-a-large-owners-rows.md), and deleted in the background. Only what is addressed to the deleted key or its rows waits, and the zone's messages to itself.

What is left: nothing bounds the gifts or their memory, and the deleting transaction still lists the rows' ids in one pass over the zone.
With three million rows the zone now serves no call for 0.6 s, and one honest call was still refused.

## Test

In `crates/shard/tests/shard/completing.rs`: `a_zone_serves_others_while_it_deletes_a_large_owners_rows_which_they_do_not_find`.

[`access/gifts_stop_zone.py`](../../known-bugs/access/gifts_stop_zone.py) shows what is still open, and is expected to fail.

## Cost

None.

## Review

An independent review examined the changed test of a large deletion in `sizes.rs`. The old one asserted that the zone took no gift meanwhile, which was this bug. The new one counts the rows as exactly, and has the same end state.
