# season-4: An `onDisconnect` that throws is never run again

**Status:** fixed

**Class:** lost data

## How it showed

An independent tester of a game's life over a season (a model) found it on real processes. A player logged out while a bad publish made the hook throw. After the fix its loot was still not banked. It was known as k-hook-throws.

## Cause

`Obstacle::holds_up` let only handlers wait after an exception.

## Fix

An `onDisconnect` that throws waits as it does at a limit, if the player's row exists. Guests without rows therefore leave nothing behind, and a row keeps one lease however often its player returns.
A player who comes back is let in. That player has never been offline, so neither hook runs.

An `onConnect` that throws still counts as run. To make it wait was tried earlier, and gave it stale roles ([access-850](access-850-waiting-connect-hook-keeps-old-roles.md)). To turn the player away would let one bug lock everybody out.

## Cost

Published games change: the players for whom the hook throws stay online until it is mended, and get no further `onConnect`. The zone's scan of leases passes over each of them once a second.

## Test

The last three tests in `crates/shard/tests/shard/throwing.rs`. The first two fail without the fix. The third guards against its side effects. The finder's script holds with it.
