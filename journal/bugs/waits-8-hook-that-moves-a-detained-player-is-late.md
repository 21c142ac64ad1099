# waits-8: A detained player's `onDisconnect` is late if it moves the player

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. A hook that sent a detained player of 10 MiB home ran after 20 s, not 10.

## Cause

A run that moves its own row waits while that row is beyond its rate of large moves, which another player's ferry had used up.

## Fix

One attempt let `onDisconnect` move the row at once, and detained it where it arrived. It was undone, because it exempts the hook from a quota at which every other step waits, and so failed `every_kind_of_step_waits_at_every_other_quota_and_completes_once_there_is_room`. A large player could then have made a move every ten seconds, whatever its rate.

## Test

`testing/known-bugs/waits/8_detained_player_stays_online_if_its_hook_moves_it.py` is expected to fail, and so is `a_detained_player_goes_offline_on_time_although_its_hook_moves_it` in `crates/shard/tests/shard/withheld.rs`.
