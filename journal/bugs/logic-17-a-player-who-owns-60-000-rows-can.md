# logic-17: A player who owns 60,000 rows can never be deleted, in a game with many owned tables

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

With 60 tables that a player can own, a call that only deletes the player was rejected five times of five with "this takes too long for one transaction". With one such table it commits.
game-api.md lets a row own 65,536 others, and says that a row of any size is still deleted.
`Draft::delete` in `crates/shard/src/draft.rs` calls `owned_by` once for each table, and each call goes through all the owner's rows and all the run's writes.
Go through the index of owners once, as for logic-4.

The index of owners is now read by table, so 60 tables no longer show this. Each table still goes through all the run's writes, and the test now has 900 tables.

## Fix

No fix has been tried yet.

## Test

[`logic/owner_cannot_be_deleted.py`](../../known-bugs/logic/owner_cannot_be_deleted.py), which is expected to fail.
