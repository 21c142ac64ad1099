# misc-2: Half an emoji is rejected with "must be a string"

**Status:** fixed

## How it showed

An independent tester of runbooks and errors (a model) shortened a name with `slice`, which cut an emoji in two. The call was rejected because the name "must be a string".

## Cause

A string that is not valid Unicode was taken for a value of another type.

## Fix

It has an error of its own, in a column, a list or a result, which gives the cause and two remedies.

## Test

`half_an_emoji_is_refused_with_its_cause` in `crates/script/tests/logic/values.rs`.

## Cost

None.
