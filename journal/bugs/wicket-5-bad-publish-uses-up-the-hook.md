# wicket-5: A bad publish still uses up `onConnect`

**Status:** open, as k-hook-throws
**Class:** lost data

## How it showed

An independent tester of hooks and access (a model) published a hook that updates the player's row before it inserts it. After the mend, the newcomer had no row, even after a reload within ten seconds.

## Cause

The fix of k-hook-throws took that error for one of a correct game. Release 0.5 takes every error so.

## Fix

None. The retry of `onConnect` is undone, and [k-hook-throws](k-hook-throws-connect-hook-that-throws-counts-as-run.md) is open again. Its file says why no other rule was kept.

## Test

`a_connect_hook_that_throws_runs_after_the_fix_for_a_player_who_is_still_there` in `crates/shard/tests/shard/throwing.rs` is expected to fail.
