# access-12: A cheat can make a Wolfmarch trade stop halfway

**Status:** fixed

## How it showed

The cheat had its own row filled with offers. Its victim accepted a trade, paid 60 gold and got nothing.

## Cause

As for [logic-5](logic-5-limit-fails-a-reply.md).

## Fix

As for [logic-5](logic-5-limit-fails-a-reply.md). Wolfmarch is unchanged.

## Test

In `crates/shard/tests/shard/completing.rs`: `a_completing_step_may_give_to_a_row_that_owns_too_much`.

## Cost

None.

## Review

An independent review reran the case that first showed the bug on real processes, and it held. It tried no new variant.
