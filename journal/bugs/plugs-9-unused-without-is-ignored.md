# plugs-9: An unused `.without()` was ignored

**Status:** fixed, but for the value that `onAdmit` returns

## How it showed

An independent tester of clients and game code (a model) found it on real processes. With `player.without("email");` as a statement, the game was published and the column was sent.

## Cause

The check of unused copies did not cover a choice of columns.

## Fix

A publish refuses a choice that no query uses, if one reads that table. A first version did so only if the table was read whole, which an independent tester of the fix (a model) got round (knots-8).

The tester also saw that an `onAdmit` which returns a string admits its player. That stays, since `ctx.claim("email") ?? ctx.reject("no email")` returns a string just when it admits.

## Test

`a_choice_of_columns_that_no_query_uses_is_refused`, in `crates/script/tests/logic`.

## Cost

None.
