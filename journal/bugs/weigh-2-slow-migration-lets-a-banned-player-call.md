# weigh-2: A slow migration let a banned player go on calling

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) found it on real processes. The hook ran out of time on a sound migration, and the player committed over 3,200 calls in 36 s.

## Cause

The exception that [tally-2](tally-2-banned-player-commits-to-its-own-row.md) makes for a failed migration applied to every row that was not ready.

## Fix

A failed migration is an obstacle of its own, and only that lets calls go on.

## Test

`a_hook_whose_time_ends_in_a_sound_migration_is_only_put_off`, in `crates/shard/tests/shard`.

## Cost

Such a player's calls are refused until its hook can run.
