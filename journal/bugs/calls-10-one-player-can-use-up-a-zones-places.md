# calls-10: One player can use up a zone's places for parked messages

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

`park` in `crates/shard/src/parked.rs` has room for 4,096 rows, and messages to keys that have no row are never found, so they keep their places until their home is back. In a game that lets a player send to a key of its choice, 4,096 such messages make all later ones of that zone wait for the stopped home, against L3. This is calls-1 on the nodes' side.
Share the places between callers, and move a message that has long been searched for in vain to the home's queue.

## Fix

No fix has been tried yet.

## Test

None yet.
