# logic-1: A run whose time ended inside `Math.random()` killed its node

**Status:** fixed

## How it showed

A call that compared long strings and then rolled dice killed a node after 8 to 12 runs had been stopped for time, with `RefCell already borrowed`.

## Cause

Some functions of `ctx` make their JavaScript result while they have borrowed the host. The watchdog stops a run by a jump that runs no destructors, so the borrow was never returned, and reporting the failure borrowed the host again.

## Fix

An abandoned run is consumed, and its failure is reported through the host itself. It no longer matters what was borrowed when it stopped.

## Test

`a_run_can_be_stopped_while_it_has_borrowed_its_host` stops a run at exactly that moment. `a_game_that_does_anything_at_random_stops_no_writer` looks for other ways in which a game can stop a writer, and found none in 300 seeds.

## Cost

None.

## Review

An independent review let 61 runs end for time in a loop of `ctx.update`, `ctx.within`, `ctx.get` and `Date.now()`. No node died.
