# core-7: A reply that waits holds up another player's exchange for a minute

**Status:** fixed

## How it showed

An independent tester of the core (a model) found it on real processes. A request that only had to wait for a gift ended after 59 s.

## Cause

The rest was that of the addressed row, and not of the message.

## Fix

A message that has gone beyond a limit rests alone. See [the design](../committed-work.md).

## Test

In `crates/shard/tests/shard/every_limit.rs`, `a_reply_that_waits_holds_up_no_other_to_its_row`.

## Cost

None.
