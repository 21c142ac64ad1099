# core-6: With `onAdmit`, a detained player cannot connect

**Status:** fixed

## How it showed

An independent tester of the core (a model) found it on real processes. A player whom a ferry had moved too often was turned away for 49 s, and its `onDisconnect` and kicks waited as long.

## Cause

All that was addressed to a withheld row waited, although a detained row is whole.

## Fix

News of its player is taken, and `onAdmit`, `onConnect` and `onDisconnect` find the detained row and what it owns. In a game with `onAdmit`, a call to the row is tried too, and takes effect if it kicks the player.

## Test

In `crates/shard/tests/shard/withheld.rs`, `a_detained_player_can_connect`, `a_detained_player_who_has_left_goes_offline_on_time` and `a_call_can_kick_a_detained_player`.

## Cost

Other calls and all messages still wait until the move is paid for, as for any row in transit. That includes a message whose handler kicks. Each attempt of such a call now costs a run.
