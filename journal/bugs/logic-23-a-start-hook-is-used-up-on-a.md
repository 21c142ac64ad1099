# logic-23: A start hook is used up on a new shared table before that table can be filled

**Status:** withdrawn

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A world that already has a shared table gets a second, with a hook that places a camp for each of its rows. The hook runs at once on the empty table, and so places none of the file's three camps, in any zone, ever.
game-api.md says that such a hook waits "so it can place what a file describes". Its words cover only a world's first shared table, but a developer has no way to fill a table before the publish that adds it.
`run_start_hook` in `crates/shard/src/ticks.rs` waits only while the version of all the shared tables is the default.
Record for each table whether a file or a call has filled it, and wait for the tables that the hook has read. Or document that such a hook needs a second publish.

## Fix

The system is unchanged. The reference now says that a hook waits only for a world's first version, and that a later table must be published and filled before its hook is published.

To wait for one table, a zone would have to tell a table that was never filled from one that is empty on purpose, such as a list of bans. Nothing records that. It would be a new feature, with new records in the shared shard, in backups and in every node's copy.
Waiting at every empty table would instead hold up right hooks, and all those after them, for ever.

## Test

[`logic/start_hook_misses_new_table.py`](../../testing/known-bugs/logic/start_hook_misses_new_table.py), which is expected to fail.
