# plugs-7: A default and its function's body saw different copies of a parameter

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. `function take(next, id = next++) { return [id, next]; }` stored `5,5` for `5,6`.

## Cause

QuickJS gives the defaults a scope of their own, and copies its variables for the body.

## Fix

A publish refuses a parameter for which one side could miss the other's write. Such code is rare, and changing the scopes of QuickJS would put every function with a default at risk.

## Test

`a_parameter_that_a_default_and_the_body_would_see_apart_is_refused`, in `crates/script/tests/logic`.

## Cost

A game that is already published computes as before, until it is corrected.

## Review

An independent tester of the fix (a model) found that it missed a constructor's parameter property (knots-5), which is now refused too.
