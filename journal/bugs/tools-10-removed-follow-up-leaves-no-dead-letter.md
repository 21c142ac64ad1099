# tools-10: An exchange whose follow-up was removed loses its value, and leaves no dead letter

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. A publish with `--break-handlers` removed a `.returned()` while an exchange was under way, and the refund was gone.

## Cause

The runtime could not tell a follow-up that had been removed from one that never was.

## Fix

The removal takes one of the request's parameter numbers, and later requests carry a mark under it. A reply without the mark began earlier, and becomes a dead letter.
A new field in every request would be plainer, but would cost all exchanges a new record. Refusing the removal would leave no way to retire a follow-up.

## Test

In `crates/shard/tests/shard/completing.rs`, `only_an_exchange_that_began_before_its_follow_up_was_removed_becomes_a_dead_letter`.

## Cost

Release 0.3 would refuse the mark, so such a publish is refused until the upgrade is finalized. Each removed follow-up counts among its request's 64 parameter names.
