# queries-960, queries-961: A snapshot lacks its client's gift, if the row that stands for the gift has left its owner

**Status:** fixed

## How it showed

An independent tester of the fix of [queries-842](queries-842-old-gift-holds-up-snapshots.md) found both on real processes. That fix caused them.
Ann follows Bob and gives him two items in one call. He eats the first at once (queries-960), or he has just changed zones and drops it (queries-961). She then subscribes to a bag that a column aims at him.
With a delay of 800 ms from one zone to her gateway, 5 of 6 snapshots lacked the item that he had kept, in each case. This breaks S5 and K4.

## Cause

One row stands for all the rows of a gift ([queries-530](queries-530-snapshot-lacks-gift-on-its-way.md)). The gateway kept only the positions at which that row, and the owner that it had by then, had left other zones.
A row that has been deleted, dropped or handed on says nothing of the gift's owner. So the snapshot could read him as he was before the gift came.

## Fix

Once the gateway has found the row, it looks for the gift's owner in the same way (`end_landing` in `crates/gateway/src/stream/sources.rs`). The rest of the gift has reached him by then, unless that row was deleted on the way ([queries-985](queries-985-gift-whose-first-row-is-deleted-on-the-way.md)).
A snapshot reads neither his zone from before that answer, nor another from before he left it. A row has one search at a time, so an older reply cannot end a newer search.

If the row or the owner has been deleted, its home may no longer know where it has been. The snapshot then reads that home, as it did before the fix of queries-842 (`landing` in `crates/shard/src/requests.rs`).

We did not go back to reading the zone of every landing. By our reading, that misses an owner who has moved and then handed the row on to a third zone, because needs are not transitive.

## Test

`a_snapshot_has_the_rest_of_a_gift_whose_owner_has_moved_and_passed_on_the_row_that_stands_for_it` in `crates/gateway/tests/gateway/own_writes.rs`, and
`the_landing_of_a_deleted_row_makes_snapshots_read_its_home` in `crates/shard/tests/shard/moves.rs`.

## Cost

A gift takes up to two requests and two empty transactions, where it took one of each. With no snapshot waiting, the second comes up to 400 ms after the first.
If the row or its owner was deleted before it was found, the client's next snapshot waits while that key's home is stopped. That wait breaks L3, and is open as part of queries-842.
