# access-2 = logic-14: A player who owns megabytes stops a zone by walking over a border, if a tick or timer moves it

**Status:** fixed

## How it showed

Two guests of Wolfmarch grew two zones' logs to 4.1 GiB in 30 s, after which every call there was refused.

## Cause

The rate of large moves was charged only to calls. Also, one such move is larger than the 16 MiB that a writer may have uncommitted, so the writer declined everybody until it had committed.

## Fix

A move that no call makes is charged to the row that moves. Beyond the rate a timer or a message waits, a request goes back, and a tick's run fails. That alone still refused 1 of an honest player's 193 calls.

So the largest uncommitted batch no longer counts against a caller who has written little, and nor does one large envelope against a small move. The moves that a caller's messages and timers make also count towards its share of the log, however many rows they move ([Who pays](../who-pays.md)).

## Test

In `crates/shard/tests/shard/completing.rs`: `a_row_that_owns_megabytes_cannot_fill_the_log_whatever_moves_it_to_and_fro`. In `waiting.rs`: `a_large_move_does_not_close_its_border_to_small_ones`.

In `crates/node/tests/node/payers.rs`: `a_transaction_that_is_larger_than_the_tail_may_be_keeps_out_only_heavy_callers`.

## Cost

A row that has been given 32 MiB can leave a given zone about once in 100 s, whatever moves it. Other calls still wait for such a move to commit.

## Review

An independent review moved heavy rows by hooks and by `everyZone`. It found and fixed [hooks-201](hooks-201-hooks-pass-the-limits.md) and [logic-202](logic-202-heavy-row-fails-a-zones-tick.md).
