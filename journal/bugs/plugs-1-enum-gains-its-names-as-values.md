# plugs-1: A string enum gained its own names as values

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. `enum Drop { Sword = Item.Sword }`, with an imported string enum, had the values `sword` and `Sword`.

## Cause

The check of [outside-7](outside-7-typescript-namespace-has-wrong-values.md) guessed that whatever it could not follow was a number.

## Fix

The guess is deleted. Each computed value is checked when it is computed, so a string fails the publish, as the manual says. An enum inside a function fails its run. A member with its enum's name, which computed values misread, is refused too.

## Test

`typescript_that_would_be_compiled_wrongly_is_refused`, in `crates/script/tests/logic`.

## Cost

A game with such an enum must write its strings out before its next publish. A published game is not compiled again.

## Review

An independent tester of the fix (a model) found that it refused `enum E { A = BASE, B }` (knots-3), because the checked text was judged a second time. It no longer is.
