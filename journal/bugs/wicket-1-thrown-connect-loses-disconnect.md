# wicket-1: A throwing `onConnect` cost its player `onDisconnect`, or overwrote its play

**Status:** fixed
**Class:** lost data

## How it showed

An independent tester of hooks and access (a model) ran a game whose `onConnect` reads a field of a newcomer's missing row, and so throws a TypeError. The newcomer joined by a call and found 100 loot. One who left at once stayed online for good, with nothing banked. For one who stayed, the hook ran 30 s into the play and reset the loot. That breaks CA7 and CA6. No release had this bug.

## Cause

The fix of k-hook-throws left the row offline and retried the hook, unless the error had one of two texts.

## Fix

The retry of `onConnect` is undone, and [k-hook-throws](k-hook-throws-connect-hook-that-throws-counts-as-run.md) is open again. Its file says why no other rule was kept.

## Test

`a_connect_hook_that_throws_for_a_newcomer_never_runs_late_and_is_followed_by_the_disconnect_hook` in `crates/shard/tests/shard/throwing.rs`. It was seen to fail without the fix. The finder's script failed before, and holds unchanged.
