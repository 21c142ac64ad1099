# studio-8: A dead letter does not say which argument is which

**Status:** fixed

## How it showed

An independent tester who worked as a studio would (a model) sent 1 gem and 500 gold to a handler of `{ gems, gold }`. The dead letter had `{"0": 500, "1": 1}`.

## Cause

The schema does not list handlers, so the tools printed numbers that depend on the game's history.

## Fix

Messages in `dead-letters` and `log` have `named_args`, with the names of parameters, fields and variants from the game's signatures. Those include removed handlers.
`args` stays by number, because that is documented and programs read it. The tester's script looks only there, so it does not see the fix.

## Test

`backup::files::a_dead_letter_names_its_arguments_and_the_log_has_the_values_of_added_columns`.

## Cost

A message takes about twice the bytes for its arguments. A variant without fields is shown as `{"kind": NAME}`.
