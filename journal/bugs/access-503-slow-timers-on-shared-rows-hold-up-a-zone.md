# access-503: Slow timers hold up all of a zone's timers if their rows have another payer's timer too

**Status:** fixed

## How it showed

One call made 300 rows, each with a slow timer and a repeating one. An honest player's timer waited for all 300 slow runs. It was found by attacking the fix of access-4.

## Cause

A timer was not set aside once another payer's was due on its row, and a repeating timer has another payer than one that a caller has set. So it waited at the head of the zone's queue.

## Fix

Such a row is set aside too, and takes a turn of its own among the payers.

## Test

`slow_timers_hold_up_no_others_when_another_payers_timer_is_due_on_their_rows` in `crates/node/tests/node/payers.rs`.

## Cost

None.
