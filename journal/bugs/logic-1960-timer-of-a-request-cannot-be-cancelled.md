# logic-1960: A timer could not be cancelled after a publish had turned its handler into a request

**Status:** fixed

## How it showed

An independent tester suspected it from the code, and a run on real processes confirmed it. A publish that turns a handler into a request needs no `--break-handlers`, and the handler's timers go on firing.
Every call that tried to cancel such a repeating timer was then rejected with "the third argument is a request".

## Cause

`ctx.cancelTimer` checked its argument as `ctx.setTimer` does, although a timer can be older than the game.

## Fix

`ctx.cancelTimer` also takes a request. `ctx.setTimer`, `ctx.setInterval` and `ctx.send` still refuse one.
To refuse the publish was rejected as the fix, because `zonedb dev` and `--break-handlers` would still lead to the same state, and worlds that are in it already would stay there.

## Test

`a_timer_can_be_cancelled_after_its_handler_has_become_a_request`, in `crates/script/tests/logic/context.rs`. Without the fix it fails with the rejection above.

## Cost

A game that names a request in `ctx.cancelTimer` by mistake is no longer told so.

## Review

An independent tester cancelled such timers on real processes, also after a move and through the writer's death, and found nothing.
