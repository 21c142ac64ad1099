# plugs-9: An unused `.without()` was ignored

**Status:** partly fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. With `player.without("email");` as a statement, the game was published and the column was sent.

## Cause

The check of unused copies did not cover a choice of columns.

## Fix

A publish refuses a choice that no query uses, if one reads that table. A first version did so only if the table was read whole, which an independent tester of the fix (a model) got round (knots-8).

The tester also saw that an `onAdmit` which returns a string admits its player. No run can refuse that, since `ctx.claim("email") ?? ctx.reject("no email")` follows the documents of release 0.3, and returns a string just when it admits.
So a publish judges the hook's code. It refuses a written-out string as a result, and any result of a hook in which nothing can reject or throw. It looks into the functions of the same file that the hook calls.

A first version took a method call for harmless unless it was given `ctx`, and so refused sound hooks, as an independent tester of the fix (a model) found (lease-2). Any call but four reading methods of `ctx` now counts as able to refuse.

**What is left.** A hook that may refuse can still return a computed reason, since that looks just like a guard's value. Nor is a hook judged that is written in another file or is an object's member.

## Test

`a_choice_of_columns_that_no_query_uses_is_refused` and `an_admit_hook_that_returns_its_reason_is_not_published`, in `crates/script/tests/logic`. `nor_is_one_that_is_not_declared_by_name_in_the_same_file` is expected to fail.

## Cost

A hook that ends with `return "ok"` must lose that line before it is published again. Games that are already published run as before.
