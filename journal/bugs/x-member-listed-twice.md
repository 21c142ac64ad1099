# x-member-listed-twice: A client that was listed twice in one group got its changes twice

**Status:** fixed
**Class:** wrong answer

## How it showed

The oracle's test of groups failed in seed 4 with "the rim of a nearest K differs from a new search". Two runs of 77,000 players then had 24 and 9 violations of S3, all in towns, and two with the fix had none. No release has the bug, which lasted from `d610e2aa` to `8807861d`.

## Cause

Two changes met. A group whose members all had the same positions took each for being at its window's start, without a look. And a client could have two [second turns](../the-watchers-turn.md) due, which listed it twice. Its second pass then read the same changes again.

## Fix

A group compares each member's own positions with the window's start. A client is also listed only once among the second turns.

## Test

That seed failed without the first fix, and passed with it alone. The oracle's `a_member_that_is_listed_twice_gets_its_changes_once` lists every member twice, in crowds with circles and nearest K.
