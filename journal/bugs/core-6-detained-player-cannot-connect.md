# core-6: With `onAdmit`, a detained player cannot connect

**Status:** partly fixed

## How it showed

An independent tester of the core (a model) found it on real processes. A player whom a ferry had moved too often was turned away for 49 s.

## Cause

All news of a withheld row's player was declined, although a detained row is whole.

## Fix

The news is taken, and `onAdmit` and `onConnect` find the detained row and what it owns.

## Test

In `crates/shard/tests/shard/withheld.rs`, `a_detained_player_can_connect`. `a_detained_player_who_has_left_goes_offline_on_time` is expected to fail.

## Cost

The player's calls, messages and `onDisconnect` still wait until the move is paid for, and so does a kick.
