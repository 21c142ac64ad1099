# logic-11: `ctx.cancelTimer` commits and does nothing between a zone and the shared shard

**Status:** fixed

## How it showed

A call on a shared table cancelled a player's timer and committed, and the timer fired.

## Cause

`cancel_timer` took the row for absent if this shard was its key's home, whichever shard holds its table.

## Fix

It checks first that this shard may write the table, as the other writes do.

## Test

`a_zone_cannot_cancel_a_timer_of_a_shared_table`, in `crates/shard/tests/shard/transactions.rs`.

## Cost

None.

## Review

An independent review cancelled timers of absent rows in both directions between a zone and the shared shard, and of keys with homes in each of four zones. Only the call in the key's own home committed.
