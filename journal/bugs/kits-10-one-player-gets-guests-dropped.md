# kits-10: One signed-in player gets a gateway's reading guests disconnected

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) filled a gateway thread's 384 MiB with one account's 32 connections, within all its limits. All 20 guests got `Overloaded`, and the player lost nothing.

## Cause

The fix of stress-8 ranked connections one by one, and put every guest before any player who reads.

## Fix

Connections are ranked by what their player holds in all, and a player with over 128 MiB has a guest's handicap ([plugs-13](plugs-13-large-reader-dropped-for-idlers.md)). Guests have their handicap only beyond a quarter of the limit, so several accounts cannot keep them out either.

## Test

`accounts_that_fill_a_thread_lose_connections_of_their_own_and_not_guests` in `crates/edge/src/memory.rs`.

## Cost

Guests who read can keep a quarter of a full thread's memory, while a large player is dropped.
