# plugs-13: Idle guests get a reading player dropped if it holds over 128 MiB

**Status:** fixed

## How it showed

An independent tester of clients (a model) had 300 guests read nothing, while one player read three snapshots of 55 MB. The edge dropped one of the player's connections, and kept idle guests (L2).

## Cause

The fix of [kits-10](kits-10-one-player-gets-guests-dropped.md) dropped a player with over 128 MiB before anyone else, however long they had been idle.

## Fix

Such a player now only counts as 5 s more idle, as guests beyond their share do.

## Test

`a_player_who_reads_large_snapshots_goes_after_guests_who_do_not_read` in `crates/edge/src/memory.rs`.

## Cost

A guest beyond the guests' share that has read nothing for a second now goes before such a player.
