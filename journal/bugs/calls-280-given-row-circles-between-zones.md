# calls-280: A row that is given to an owner in a stopped zone can circle between two healthy zones

**Status:** open

## How it showed

It was found by attacking the fix of [calls-7](calls-7-message-circles-between-zones.md). A player went from its home to a second zone and on to a third, which stopped before the home had heard of that.
Ninety seconds later, one item that was given to the player made three transactions on each hop between the two healthy zones, as fast as they could commit (L3). Nothing is lost: the item arrives when the third zone is back.

## Cause

The second zone has forgotten where the owner went, so it sends the item to the owner's home, which sends it back. The fix of calls-7 parks only messages.

## Fix

None yet. Keeping a pointer for as long as its zone is known to have stopped ends the circle in the test, but not if the writer hears of the stop after the pointer has expired, as it may after a failover. That attempt was dropped.
A zone could instead tell the home where the row went before it forgets that, or let such a row wait for the next review.

## Test

`a_row_given_to_an_owner_in_a_stopped_zone_does_not_circle_between_healthy_zones`, which is expected to fail.

## Cost

None.
