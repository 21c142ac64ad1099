# queries-842: A gift that landed long ago holds up snapshots while the zone where that row now is has stopped

**Status:** fixed

## How it showed

An independent tester of the fixes to streams found it on real processes. Ann gave Bob an item, and he handed it on to Carol, whose zone then stopped. Ann got no snapshot of Bob's bag.
A player who had given Carol an item got none of a query that a column aimed at Bob. This breaks L3. The fix of [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md) caused it.

## Cause

The gateway looked for a gift only once a snapshot needed it, and then followed the row to wherever it was. A query that a column aims waits for the gifts to every owner in that table.

## Fix

The gateway no longer looks for gifts. The giving zone logs each landing, and a snapshot's survey waits only for the gifts to the owners that its queries name at its frontier ([queries-530](queries-530-snapshot-lacks-gift-on-its-way.md)).
What becomes of the row or its owner afterwards does not matter.

The first fix began the search within 400 ms of the answer. That caused [queries-960 and queries-961](queries-960-snapshot-lacks-the-rest-of-a-gift.md), and left three waits.
A gift on its way held up a query that a column aimed at another owner. So did one that was handed on to a stopped zone before the search began. And if the row or its owner was deleted at once, the next snapshot waited while that key's home was stopped.

## Test

`a_gift_that_landed_long_ago_holds_up_no_snapshot`, `a_gift_on_its_way_holds_up_no_snapshot_of_a_column_that_names_another_owner` and `a_gift_that_was_deleted_at_once_holds_up_no_snapshot_while_its_home_is_stopped`
in `crates/gateway/tests/gateway/own_writes.rs`.

The last of these at first asked only for a circle, which waits for no gift, and the same scene passed on commit `1d4a9524`, which has the bug.
It now also asks for the owner's rows. Ported to that commit's test rig, that query got no snapshot, and got one if the gift was not deleted.

## Cost

None beyond that of queries-530.

## Review

An independent tester of the first fix reran the script that first showed the bug on real processes, and it held. The tester found [queries-960 and queries-961](queries-960-snapshot-lacks-the-rest-of-a-gift.md), which this fix had caused and which are fixed.

An independent tester attacked the present fix on real processes, and found no wrong answer. None of 7,065 snapshots lacked a gift through 17 kills of nodes, where 27 of 1,313 did with the earlier code.
Every gift arrived once through an upgrade from 0.2, a kill of all servers and three restores, and 1,274 trades in Wolfmarch conserved all items.
The regressions that the tester found are listed under [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md#review).
