# logic-19: `zonedb share` never succeeds while a timer changes a row of another shared table

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

With a world clock that advances ten times a second, three runs on a file of 100,000 wares all failed with "the shared tables were changed by someone else meanwhile". The file names no table that the timer touches. journal/shared-tables.md admits the race.
game-api.md allows timers on shared rows, and the guide only asks that each table has one source.
`Transaction::upload` in `crates/shard/src/shared/upload.rs` rejects each part unless the version of all the shared tables is still the upload's base.
Keep the position of each table's last change, and reject an upload only if one of its own tables has changed.

## Fix

No fix has been tried yet.

## Test

[`logic/share_never_wins.py`](../../known-bugs/logic/share_never_wins.py), which is expected to fail.
