# calls-1462: A player who steps to and fro over a border keeps all its timers from firing

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking an attempt to fix [calls-1001](calls-1001-row-outruns-its-calls.md). No release had it.
A player sent `move` over a border and back every 50 ms for 20 s. A timer that would have moved it to a third zone fired 19 s late, and so did one behind it that moved nothing. Release 0.2 fired both within 1 ms. This breaks C9.

## Cause

That attempt let a row pause for 100 ms whenever it came back to a zone in which something had missed it. Each arrival could begin a new pause, and nothing bounded their sum.

## Fix

The attempt was undone, which opened calls-1001 again.

## Test

`a_player_who_steps_to_and_fro_over_a_border_does_not_hold_off_a_timer_that_would_move_it`, in `crates/shard/tests/shard/pursuit.rs`, fails with the pause.

## Cost

See calls-1001.

## Review

Another independent tester reran the first case after the attempt had been undone, and it holds.
A later tester found that the second attempt at calls-1001 starved a row in another way. That is [calls-1980](calls-1980-waited-calls-starve-their-row.md), which is fixed.
