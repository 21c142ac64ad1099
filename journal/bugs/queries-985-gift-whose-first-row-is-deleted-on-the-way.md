# queries-985: A snapshot lacks its client's gift, if the row that stands for it is deleted on the way

**Status:** open

## How it showed

An independent tester of the fix of [queries-960](queries-960-snapshot-lacks-the-rest-of-a-gift.md) found it on real processes. Ann gave Bob two items in one call, which also sent the first a message whose handler deletes it. She then subscribed to his bag.
With 400 ms of delay from Bob's home to his zone, 6 of 6 snapshots lacked the second item, which followed as a change (S5). It is a case that the fix of [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md) leaves, and not a regression.

## Cause

This is from reading. One row stands for a whole gift. The message follows it to Bob's home, and runs there before the rest is sent on. The gateway then finds that row deleted, and finds Bob, while the rest is still between the two zones.

## Fix

None has been tried. A reply could name every row of a gift. Or nothing could run on a row whose owner is elsewhere until it has been sent on.

## Test

`known-bugs/queries/gift_whose_first_row_is_deleted.py`, which is expected to fail.

## Cost

None.
