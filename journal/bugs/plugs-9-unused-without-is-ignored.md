# plugs-9: An unused `.without()` was ignored

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. With `player.without("email");` as a statement, the game was published and the column was sent.

## Cause

The check of unused copies did not cover a choice of columns.

## Fix

A publish refuses a choice that no query uses, if one reads that table. A first version did so only if the table was read whole, which an independent tester of the fix (a model) got round (knots-8).

The tester also saw that an `onAdmit` which returns a string admits its player. No run can refuse that, since `ctx.claim("email") ?? ctx.reject("no email")` follows the documents of release 0.3, and returns a string just when it admits.
So a publish judges the hook's code. It refuses a written-out string as a result, and any result of a hook in which nothing can reject or throw. It looks into the functions of the same file that the hook calls.

A first version took a method call for harmless unless it was given `ctx`, and so refused sound hooks, as an independent tester of the fix (a model) found (lease-2). Any call but four reading methods of `ctx` now counts as able to refuse.

That left a hook which may refuse and also returns a computed reason, and any hook in another file. On real processes such a hook admitted a banned player, whose calls committed.
No analysis of the code can tell a reason from a guard's value, so the rule changed instead: in a game that release 0.5 publishes, any result but `undefined` refuses the player. That fails closed. The publish now refuses every value that it can see, so that a guard without braces is found there and not by locked-out players.
Whether a hook can reject no longer matters, and that analysis is gone. Stored games keep their rule, by their edition, since some return a value just when they admit.

## Test

`a_choice_of_columns_that_no_query_uses_is_refused`, `an_admit_hook_that_returns_its_reason_is_not_published` and `an_admit_hook_that_returns_a_verdict_lets_nobody_in`, in `crates/script/tests/logic`.

## Cost

A hook that returns a value must lose that before it is published again. One that returns the result of a function in another file is published, and refuses its players if that is a value.
