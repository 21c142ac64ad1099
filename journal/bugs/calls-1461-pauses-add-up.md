# calls-1461: Pauses of a row add up, and delay timers that move nothing

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking an attempt to fix [calls-1001](calls-1001-row-outruns-its-calls.md). No release had it.
Five timers each stepped a row over a border while a client called it. A sixth, which moved nothing, was 230 to 315 ms late, where it had been at most 2 ms late.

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
