# calls-1461: Pauses of a row add up, and delay timers that move nothing

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking an attempt to fix [calls-1001](calls-1001-row-outruns-its-calls.md). No release had it.
Five timers each stepped a row over a border while a client called it. A sixth, which moved nothing, was 230 to 315 ms late, where it had been at most 2 ms late.

## Cause

That attempt let a row pause for 100 ms whenever it came back to a zone in which something had missed it. Each arrival could begin a new pause, and nothing bounded their sum.

## Fix

The attempt was undone, which opened calls-1001 again.

## Test

`timers_that_move_a_row_which_is_being_called_do_not_delay_one_that_moves_nothing`, in `crates/shard/tests/shard/pursuit.rs`.
The attempt's code was not kept, so the pause was rebuilt from its description. With it, two of the six timers had fired when the last was due, and the test failed.

## Cost

See calls-1001.

## Review

Another independent tester reran the first case after the attempt had been undone, and it holds.
