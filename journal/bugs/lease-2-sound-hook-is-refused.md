# lease-2: A publish refused a sound `onAdmit` that leaves its refusal to a method

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) published `(ctx) => access.assertInvited(ctx.key)`, which release 0.3 accepts. It was refused for returning its verdict.

## Cause

The first fix of [plugs-9](plugs-9-unused-without-is-ignored.md) took a method call for harmless unless it was given `ctx`.

## Fix

Any call but four reading methods of `ctx` counts as able to refuse.

## Test

The tester's hooks are among the cases of the verdicts' test, in `crates/script/tests/logic/access.rs`. They were not seen failing there without the fix.
