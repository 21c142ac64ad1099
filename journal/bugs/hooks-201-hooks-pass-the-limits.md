# hooks-201: Hooks go past the limits on queues, dead letters and large moves

**Status:** fixed

## How it showed

A player who owned 12 MB was moved by `onConnect` on each of eight connections in 16 s, at 36 MB of log each. Hooks also went on adding dead letters to a zone that was full of them.

## Cause

The fix of [logic-5](logic-5-limit-fails-a-reply.md) exempted hooks, because the lease had changed before the hook ran.

## Fix

A hook now runs first, and the lease changes only if it is not blocked. A blocked `onConnect` declines the arrival, which the gateway repeats. A blocked `onDisconnect` is tried again at the next scan of the leases.

## Test

In `crates/shard/tests/shard/waiting.rs`: `a_hook_waits_for_room_to_send` and `reconnecting_does_not_move_a_heavy_row_beyond_its_rate`.

## Cost

Availability: while its `onConnect` is blocked, a player's calls to its own row are refused, and in a game with `onAdmit` it is not let in. If the obstacle is dead letters, that lasts until an operator clears them.

## Review

An independent review read the fix, and found that a blocked hook changes nothing, and that a lease still changes before its row moves. A hook that waited for a detained row ran once after two failovers.
