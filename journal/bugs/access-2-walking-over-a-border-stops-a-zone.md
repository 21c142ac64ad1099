# access-2 = logic-14: A player who owns megabytes stops a zone by walking over a border, if a tick or timer moves it

**Status:** partly fixed

## How it showed

Two guests of Wolfmarch grew two zones' logs to 4.1 GiB in 30 s, after which every call there was refused.

## Cause

The rate of large moves was charged only to calls.

## Fix

A move that no call makes is charged to the row that moves. Beyond the rate a timer or a message waits, a request goes back, and a tick's run fails.

With that the same attack wrote 686 MiB, and 1 of an honest player's 193 calls did not commit. The likely cause is that one such move is larger than the 16 MiB that a writer may have uncommitted,
so that it declines everybody until the move has committed.

What else is left: the rate is for each row, so a player who can move many large rows gets it for each.

## Test

In `crates/shard/tests/shard/completing.rs`: `a_row_that_owns_megabytes_cannot_fill_the_log_whatever_moves_it_to_and_fro`.

[`access/wolfmarch_border_walker.py`](../../known-bugs/access/wolfmarch_border_walker.py) shows what is still open, and is expected to fail.

## Cost

A row that has been given 32 MiB can leave a given zone about once in 100 s, whatever moves it.

## Review

An independent review moved heavy rows by hooks and by `everyZone`. It found and fixed [hooks-201](hooks-201-hooks-pass-the-limits.md) and [logic-202](logic-202-heavy-row-fails-a-zones-tick.md).
