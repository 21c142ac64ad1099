# waits-8: A detained player's `onDisconnect` is late if it moves the player

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. A hook that sent a detained player of 10 MiB home ran after 20 s, not 10.

## Cause

A run that moves its own row waits while that row is beyond its rate of large moves, which another player's ferry had used up.

## Fix

The wait was a false charge. A zone now keeps two debts for a key: for all its large moves, and for those of its own calls and runs. A run that moves its own row waits only for the second.
If it is others who have used up the rate, the row moves and is detained where it arrives, as it is when they move it.

An earlier attempt exempted `onDisconnect` from the rate. It was undone, since a large player could then have made a move every ten seconds.

## Test

`a_detained_player_goes_offline_on_time_although_its_hook_moves_it`, in `crates/shard/tests/shard/withheld.rs`.

## Cost

A player who is also moved by others can use a second burst of 64 MiB by its hooks, and is then detained for that much longer. A timer that moves such a row gets it detained, where the timer used to wait.
