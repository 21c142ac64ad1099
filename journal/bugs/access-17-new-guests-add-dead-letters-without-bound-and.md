# access-17: New guests add dead letters without bound, and each is logged

**Status:** fixed

## How it showed

After a zone was full at 65 MiB, 100 new guests took it to 409 MiB in 13 s. The node logged up to 600 lines a second about them.

## Cause

The limit stopped only a caller who had a dead letter there already, and those lines had no rate.

## Fix

Callers who have none share another 64 MiB. One run may send a thousandth of what is left of that, if its handler has dead letters there. Dead letters, and failed timers and hooks, are logged at the rate of failed calls.

To fail that handler for everybody at a second limit would have let twenty guests take it from all players.

## Test

In `crates/shard/tests/shard/waiting.rs`: `new_callers_add_a_bounded_amount_of_dead_letters_and_of_lines_about_them`.

## Cost

In a zone that is full of a handler's dead letters, an honest run that sends it over 64 KiB fails too. Very many guests can shrink that to nothing, until an operator clears them. A zone cannot tell them from new players.

## Review

An independent review found two ways round the new limit, which are fixed as access-502.
