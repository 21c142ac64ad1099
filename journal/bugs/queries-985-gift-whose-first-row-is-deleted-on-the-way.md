# queries-985: A snapshot lacks its client's gift, if the row that stands for it is deleted on the way

**Status:** fixed

## How it showed

An independent tester of the fix of [queries-960](queries-960-snapshot-lacks-the-rest-of-a-gift.md) found it on real processes. Ann gave Bob two items in one call, which also sent the first a message whose handler deletes it. She then subscribed to his bag.
With 400 ms of delay from Bob's home to his zone, 6 of 6 snapshots lacked the second item, which followed as a change (S5). It is a case that the first fix of [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md) left, and not a regression.

## Cause

One row stood for a whole gift. The message followed it to Bob's home, and ran there before the rest was sent on. The gateway then found that row deleted, and found Bob, while the rest was still between the two zones.

## Fix

A zone sends on the rows that have missed their owner before it takes any other input that could run the game's logic (`chase_strays` in `crates/shard/src/chores.rs`). So a gift stays together until it is with its owner, and the message follows it there.
A snapshot also no longer goes by one row, but by the giving zone's record of the whole gift ([queries-530](queries-530-snapshot-lacks-gift-on-its-way.md)).

## Test

`no_message_runs_on_a_row_of_a_gift_before_it_is_with_its_owner` in `crates/shard/tests/shard/gifts.rs`.

## Cost

A message to such a row waits while the owner's zone is stopped. It used to run in the zone on the way if it came soon enough.

## Review

An independent tester attacked the present fix on real processes, and found no wrong answer. None of 7,065 snapshots lacked a gift through 17 kills of nodes, where 27 of 1,313 did with the earlier code.
Every gift arrived once through an upgrade from 0.2, a kill of all servers and three restores, and 1,274 trades in Wolfmarch conserved all items.
The regressions that the tester found are listed under [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md#review).
