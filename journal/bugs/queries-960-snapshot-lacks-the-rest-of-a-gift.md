# queries-960, queries-961: A snapshot lacks its client's gift, if the row that stands for the gift has left its owner

**Status:** fixed

## How it showed

An independent tester of the fix of [queries-842](queries-842-old-gift-holds-up-snapshots.md) found both on real processes. That fix caused them.
Ann follows Bob and gives him two items in one call. He eats the first at once (queries-960), or he has just changed zones and drops it (queries-961). She then subscribes to a bag that a column aims at him.
With a delay of 800 ms from one zone to her gateway, 5 of 6 snapshots lacked the item that he had kept, in each case. This breaks S5 and K4.

## Cause

In the first fix of [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md), one row stood for all the rows of a gift. The gateway kept only the positions at which that row, and the owner that it had by then, had left other zones.
A row that has been deleted, dropped or handed on says nothing of the gift's owner. So the snapshot could read him as he was before the gift came.

## Fix

No row stands for a gift any more. The zone in which a gift comes to rest tells the giving zone, which then needs that arrival and the owner's departures from other zones ([queries-530](queries-530-snapshot-lacks-gift-on-its-way.md)).
So a snapshot reads neither the owner's zone from before the gift came, nor another from before he left it.

The first fix had the gateway look for the owner once it had found the row. That left [queries-985](queries-985-gift-whose-first-row-is-deleted-on-the-way.md), and made a snapshot wait for the home of a row that had been deleted.

## Test

`a_snapshot_has_the_rest_of_a_gift_whose_owner_has_moved_and_passed_on_a_row_of_it` in `crates/gateway/tests/gateway/own_writes.rs`, and
`a_gift_is_on_record_until_it_is_with_its_owner_whichever_writers_fail` and `a_gift_to_a_deleted_owner_lands_in_its_home_and_needs_the_deletion` in `crates/shard/tests/shard/gifts.rs`.

## Cost

None beyond that of queries-530.
