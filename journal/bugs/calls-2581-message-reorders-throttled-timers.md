# calls-2581: A message could change the order of one payer's throttled timers

**Status:** fixed

## How it showed

An independent tester attacked the fix of calls-2481. With nodes paused for 450 ms, one payer's timers of a throttled function fired out of order in 5 runs of 12, and in none of 12 before that fix (G10).

## Cause

To let an overdue timer go before its row's message, the shard asked for that timer's turn. The question also set the timer aside, ahead of the payer's earlier ones.

## Fix

It asks without that side effect.

## Test

`a_message_does_not_change_the_order_of_one_payers_throttled_timers` in `crates/shard/tests/shard/waiting.rs` failed before the fix.

## Cost

None.

## Review

An independent tester reran the script, which held in 46 runs of 46. Side by side, the code before the fix failed in 17 of 30.
