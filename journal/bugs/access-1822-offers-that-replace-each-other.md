# access-1822: One guest freezes a Wolfmarch player's game with offers that replace each other

**Status:** fixed

## How it showed

An independent tester found it on real processes. One guest sent a player about 1,500 offers a second. After 30 s on a link of 2 Mbit/s, the player's own call did not show within 40 s. Invitations had the same fault.

## Cause

The fix of [access-501](access-501-a-guest-buries-a-player-in-offers.md) limited the number of a player's offers, but always made room for another. Each was an insert and a delete that the player had to download.

## Fix

An offer or an invitation is replaced only once it has stood for 1 s. Until then the new one is dropped. So one sender gives a player 5 a second, and all senders together about 100. Under the same attack the player gets 2 kB a second, and its call shows in 0.1 s.

That rule alone would let 20 guests keep everybody else out of a list of 100. So in a full list, a sender who has at least two more than the newcomer gives way at once.

## Test

Two tests in `games/wolfmarch/index.test.ts` fail without the fix: "one player cannot flood another with offers or invitations that replace each other" and "a crowd can neither flood a player with offers nor keep another's out".

## Cost

Both tables have the new column `madeAt`, so a world that has taken this game cannot have the previous Wolfmarch published again. A sixth unanswered offer to the same player within 1 s is dropped, where the first used to be, and neither is reported to the sender. It takes 100 senders, each with a new offer every second, to keep another's offer out. Before, 20 could push it out at once.

## Review

An independent tester ran the script that first showed the bug, and it holds. Worlds of three older versions of Wolfmarch took the new game. The tester found one bug that this fix caused, [access-2041](access-2041-making-room-takes-quadratic-memory.md), which is fixed.
