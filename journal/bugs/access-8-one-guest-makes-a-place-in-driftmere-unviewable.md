# access-8: One guest makes a place in Driftmere unviewable for ever

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A guest said 1,100 lines of 63 KB with a `ttl` of thirty years, which took 7 s, at the point where every player joins. After it had left, the views of a guest and of a signed-in player both failed with "the query's result is too large". The game has no call that removes a line, and the same calls fill every replica's memory at 4 MB a second.
This breaks "one player cannot stop a zone", in the game that the documents tell developers to read.
`say` in `games/driftmere/index.ts` bounds neither `payload` nor `ttl`. The platform has no way to bound the length of a `t.string()`, `t.bytes()` or `t.list()` parameter. Wolfmarch's `propose` and `found` are unbounded in the same way.
Bound both in the game, and give those types a maximum length so that a game can say so once.

## Fix

No fix has been tried yet.

## Test

[`access/driftmere_chat_blinds_all.py`](../../known-bugs/access/driftmere_chat_blinds_all.py), which is expected to fail.
