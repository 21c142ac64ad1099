# runs-3: A column named `size` makes `indexOf` on three rows use up a run's steps

**Status:** fixed

## How it showed

An independent tester of the game's runtime (a model) found it on real processes. `piles.indexOf(pile)` was rejected for its steps when the pile's `size` was 5,000,000.

## Cause

Every metered built-in was charged for the `length` or `size` of its first argument, whatever that was.

## Fix

An argument counts only where the built-in walks it, and by the property that the built-in reads.

## Test

In `crates/shard/tests/shard/charges.rs`, `a_built_in_is_not_charged_for_an_argument_that_it_does_not_walk`.

## Cost

`concat` is now charged for all its arrays, and not only the first.
