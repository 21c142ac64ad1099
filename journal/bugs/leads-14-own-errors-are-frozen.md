# leads-14: A run's own errors and functions count as frozen

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) showed it on real processes. `this.name = ...` in a subclass of `RangeError` threw a `TypeError`, so the game's `catch` took the wrong branch and committed.

## Cause

JavaScript forbids assigning a property that is read-only on a prototype, and sealing freezes every prototype. Only a few names of `Object` and `Error` were excepted. The game's own prototypes had the same fault.

## Fix

The seal marks each object that it is the first to freeze, and the vendored engine lets such an object's heirs shadow its properties. The list of exceptions is gone.
Accessors on every prototype were the other option. They would have made each use of a method cost a step, and so changed what fits in a run.

## Test

`what_a_run_makes_may_shadow_what_it_inherits` in `crates/script/tests/logic/language.rs`.

## Cost

If a constant has a single property that was read-only before the seal, its heirs can shadow that too, where Node throws. A constant that the game has frozen whole behaves as in Node.
