# k-hook-throws: An `onConnect` that throws counts as having run

**Status:** fixed

**Class:** lost data

## How it showed

A review of the known bugs against the promises (by a model) found it. While a bad publish makes `onConnect` throw, players are let in without its effects, and the fix does not run it for them. The same bug of `onDisconnect` is [fixed](season-4-disconnect-hook-that-throws-is-lost.md).

## Cause

`Obstacle::holds_up` did not let `onConnect` wait after an exception. A hook that waits needs the player's claims later, and to store those gave it stale roles ([access-850](access-850-waiting-connect-hook-keeps-old-roles.md)). To turn the player away, as at a limit, would let one bug lock everybody out.

## Fix

The lease opens and the row stays offline, which needs no new record. The answer has the gateway [recheck](../rechecks.md) the connection, with its own claims, until the hook has worked. Calls go ahead meanwhile. The writer keeps one entry for each such player who is connected, and runs the hook at most every 30 s, for a new connection, or after a publish.

The first version retried every exception, and the simulator failed many seeds. Its hook only updates the player's row, and so throws for each newcomer, who then joins by a call. That is plain use: such a player would have got the hook half a minute into its play, and no `onDisconnect` before then. A test's game that only inserts the row has the mirror image. So those two errors about the hook's own row still end it.
To end every hook that has no row, as for `onDisconnect`, was rejected: newcomers whose rows the hook creates lose the most by a bad publish.

## Cost

The hook may run after some of the player's calls. A player who leaves before it has worked gets neither hook, as C10 requires, so a published game whose `onConnect` throws as a matter of course in any other way loses its `onDisconnect`. The changelog has the step. A gateway of release 0.5 does not recheck, so its players get the hook when they next connect or move.

## Test

The two tests of `a_connect_hook_that_throws` in `crates/shard/tests/shard/throwing.rs`, `a_connect_hook_that_has_thrown_is_asked_for_now_and_then_and_after_a_publish_until_it_has_run` in the gateway's `presence.rs`, and on real processes `a_connected_player_gets_a_mended_connect_hook_and_is_put_out_by_a_ban_without_a_kick` in `access.rs`. The test on real processes was seen to fail without the fix.

`slow_hooks_take_a_quarter_of_the_thread` in the node's tests ended its hook by an exception, and now does so by `ctx.reject`. Its counts and limits are the same.
