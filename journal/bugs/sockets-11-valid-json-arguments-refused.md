# sockets-11: After a publish, an edge that is behind refuses valid JSON arguments as wrong

**Status:** fixed

**Class:** wrong answer

Found by an independent tester of the clients and the front door (a model).

## How it showed

An edge was paused during a publish that added a parameter. A new JSON client's requests were refused as `bad_arguments`, just after a `Welcome` that listed it.

## Cause

At a `Welcome`, the edge withdrew only its objections to names. It supposed that the `Welcome`'s game had judged the arguments.

## Fix

Each objection keeps a hash of the parameters that judged it, with their types and ranges. A `Welcome` or a `Game` with other parameters turns it into `Unavailable`. The edge's own schema has no version to compare.

## Cost

A request that does not fit has its parameters encoded and hashed.

## Test

`arguments_count_as_wrong_only_if_the_welcomes_game_has_the_parameters_that_judged_them` in `crates/protocol/tests/vectors.rs`. It failed without the fix. The finder's script holds.
