# queries-842: A gift that landed long ago holds up snapshots while the zone where that row now is has stopped

**Status:** partly fixed

## How it showed

An independent tester of the fixes to streams found it on real processes. Ann gave Bob an item, and he handed it on to Carol, whose zone then stopped. Ann got no snapshot of Bob's bag.
A player who had given Carol an item got none of a query that a column aimed at Bob. This breaks L3. The fix of [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md) caused it.

## Cause

The gateway looked for a gift only once a snapshot needed it, and then followed the row to wherever it was. A query that a column aims waits for the gifts to every owner in that table.

## Fix

The gateway begins to look for a gift within 400 ms of the answer, up to 16 at a time for a connection. Once it is found, only positions are kept: that of the search, and those at which the row and its owner left other zones.
A snapshot no longer reads the zone in which it was found. This caused [queries-960 and queries-961](queries-960-snapshot-lacks-the-rest-of-a-gift.md), whose fix looks for the owner too.

**What is left:** a gift that has not been found when a zone on its way stops still holds up a query that a column aims at another owner in the same table. So does one that was handed on to a stopped zone before the search began.
If the row or its owner was deleted before it was found, the next snapshot also waits while that key's home is stopped.
What a column names is known only within the snapshot's survey, so the wait would have to move there. We have not built that. We keep the fix of queries-530, because a wrong answer is worse than this wait.

## Test

`a_gift_that_landed_long_ago_holds_up_no_snapshot` in `crates/gateway/tests/gateway/own_writes.rs`.
The rest is shown by `a_gift_on_its_way_holds_up_no_snapshot_of_a_column_that_names_another_owner` beside it, which is expected to fail.

## Cost

A call that gives rows to an owner in another zone now costs up to two more requests and two empty transactions for each such owner. It used to do so only before a snapshot.

## Review

An independent tester reran the script that first showed the bug on real processes, and it held. The tester found [queries-960 and queries-961](queries-960-snapshot-lacks-the-rest-of-a-gift.md), which this fix had caused and which are fixed.
