# logic-24: `ctx.caller` is null in an exchange that `onConnect` began

**Status:** fixed

## How it showed

The hook had its caller, and the request that it sent had none.

## Cause

A message takes its caller from the call that led to it, and a hook has no call.

## Fix

What `onConnect` and `onDisconnect` send has the player as its origin, with the session 0 and the call number 0.

## Test

- `an_exchange_that_on_connect_begins_has_the_player_as_its_caller` (shard)

## Cost

A handler of a message from one of these hooks now sees the player as `ctx.caller`, where it saw null.

## Review

An independent review read every use of a message's origin in a shard. None reads the session or the call number, so the made-up ones do no harm.
