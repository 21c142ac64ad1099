# access-501: One guest buries a Wolfmarch player in offers or invitations

**Status:** partly fixed

## How it showed

In 35 s one guest gave a player 28,000 offers or 39,000 invitations. The player's steps over a border then took 2 to 9 s instead of 0.3 s, and some did not happen, because it had used up its rate of large moves. Its `offers` and `hall` results held all those rows.

## Cause

`propose` and `invite` gave rows to another player, who could not refuse them. The fix of access-8 limited the size of an offer, but not their number.

## Fix

Both now send a message, whose handler makes the row. It keeps at most 5 from one player and 100 in all, and drops one to make room. Under the same attack the player has 5 rows, and each step takes 0.3 s.

A guest's row now pushes out only another guest's, and a signed-in player's pushes out a guest's first. The game tells them apart by their keys.

## Test

"one player cannot bury another in offers or invitations" in `games/wolfmarch/index.test.ts`. "no number of guests pushes out a signed-in player's offer, or keeps one out" plays the rule alone. The last check of "known bug: a hundred players can push an honest offer out" is expected to fail.

## Cost

An offer takes one more transaction, and `invitation` has a new column. A hundred guests together can still push out a guest's offer, and a hundred signed-in players anybody's, before it is read. It took twenty until [access-1822](access-1822-offers-that-replace-each-other.md), after which the known issues gave that number by a slip.
