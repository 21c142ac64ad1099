# hooks-851: A player whose `onConnect` is swamped is never seen off

**Status:** fixed

## How it showed

An independent tester found it on real processes. A game's `onConnect` listed a table of which another player had made 6,000 rows. The avatars of all 150 players who had joined and left were still there 45 s later. No release had this bug.

## Cause

A fix of [logic-204](logic-204-stuffed-table-fails-a-reply.md) made a swamped `onConnect` wait, and `onDisconnect` had to come after it. The player was served meanwhile, so its calls made rows that nothing removed.

## Fix

That part of the fix was undone, as [access-850](access-850-waiting-connect-hook-keeps-old-roles.md) describes.

## Test

`a_player_whose_connect_hook_is_swamped_is_seen_off` in `crates/shard/tests/shard/waiting.rs` fails without the change.

## Cost

logic-204 is open again for `onConnect`.

## Review

An independent tester attacked the fix on real processes. The script that first showed the bug now passes.
Sixty players with a waiting `onDisconnect` were each seen off exactly once through two failovers.
