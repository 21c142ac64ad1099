# k-hook-throws: An `onConnect` that throws counts as having run

**Status:** open

**Class:** lost data

## How it showed

A review of the known bugs against the promises (by a model) found it. While a bad publish makes `onConnect` throw, players are let in without its effects, and the fix does not run it for them. The manual says so. The same bug of `onDisconnect` is [fixed](season-4-disconnect-hook-that-throws-is-lost.md).

## Cause

`Obstacle::holds_up` does not let `onConnect` wait after an exception.

## Why it is open

A hook that waits needs the player's claims later, and to store those gave it stale roles ([access-850](access-850-waiting-connect-hook-keeps-old-roles.md)). To turn the player away, as at a limit, would let one bug lock everybody out of a published game that works today. No other fix was built.

## Test

`a_connect_hook_that_throws_runs_after_the_fix_for_a_player_who_is_still_there` in `crates/shard/tests/shard/throwing.rs` is expected to fail.
