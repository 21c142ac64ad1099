# access-2041: After an upgrade of Wolfmarch, a player who was buried in offers gets nobody else's

**Status:** fixed

## How it showed

An independent tester found it on real processes. A world ran a Wolfmarch from before [access-501](access-501-a-guest-buries-a-player-in-offers.md), and one sender had 3,000 offers at a player when the new game was published. Another player's offer never came. Invitations had the same fault. With 1,000 offers it did not show.

## Cause

The fix of [access-1822](access-1822-offers-that-replace-each-other.md) caused it. `makeRoom` grouped the offers by sender, and copied a sender's whole list for each one. The handler was rejected for taking too much memory.

## Fix

It appends to each list in place. In the tester's case the offer now comes.

## Test

"an offer gets past the thousands that an earlier version let one player make" in `games/wolfmarch/index.test.ts` fails without the fix.

## Cost

None.

## Review

An independent tester reran the case with 3,000 offers and read the change. It found nothing.
