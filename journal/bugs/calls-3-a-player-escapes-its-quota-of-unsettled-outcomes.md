# calls-3: A player escapes its quota of unsettled outcomes by stepping over a border

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

One player left calls unsettled and crossed a border after every twelve. All 4,800 calls of 16 KB committed, none was refused, and the checkpoints of a node then took 72 to 73 MiB. When the player stayed in one zone it was refused after 264 calls, and they took 4 MiB. Every replica keeps these outcomes in memory for at least ten minutes, so the 1.8 MiB a second that was seen comes to over 1 GiB for one player. By reading, small outcomes work too, with more calls.
This breaks "One caller leaves at most 4 MiB of outcomes unsettled on one row" (`docs/game-api.md`, "Limits on sizes").
`Transaction::take_calls` in `crates/shard/src/archives.rs` archives any record of over 32 KiB as its row leaves, and `Calls::is_over_quota` in `calls.rs` counts only the sessions that the row still carries. So each step sets the count back to zero.
Charge what a shard archives to each caller until the archive expires, and refuse that caller's moves out of the shard beyond the quota. One account for each caller and shard could also cover the outcomes of exchanges and the records of absent rows.

## Fix

No fix has been tried yet.

## Test

[`calls/archives_escape_the_quota.py`](../../known-bugs/calls/archives_escape_the_quota.py), which is expected to fail.
