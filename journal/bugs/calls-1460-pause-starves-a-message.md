# calls-1460: A row's message to itself does not run while the row is being called

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking an attempt to fix [calls-1001](calls-1001-row-outruns-its-calls.md). No release had it.
Five rows crossed a border every 80 ms while a client called them, and each sent itself a message that would move it. After 20 s only one of those had run. This breaks L1.

## Cause

That attempt let a row pause for 100 ms whenever it came back to a zone in which something had missed it. Each arrival could begin a new pause, and nothing bounded their sum.

## Fix

The attempt was undone, and calls-1001 is open again.

## Test

It has no test of its own. `a_player_who_steps_to_and_fro_over_a_border_does_not_hold_off_a_timer_that_would_move_it`, in `crates/shard/tests/shard/pursuit.rs`, fails with the pause.

## Cost

See calls-1001.

## Review

Another independent tester reran the first case after the attempt had been undone, and it holds.
