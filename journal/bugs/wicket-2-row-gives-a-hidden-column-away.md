# wicket-2: A filter that reads `q.row()` gives a hidden column away

**Status:** partly fixed
**Class:** security hole

## How it showed

An independent tester of hooks and access (a model) found a hidden `gold` in two ways that the fix of [k-hidden-filter](k-hidden-filter.md) accepted. With `.where("gold", ">=", q.row(hero, q.caller).least)` and a call that sets `least`, it took eight tries, and the changelog recommended that form. With `q.from(ware).where("price", "<=", q.row(hero, a.who).gold)` it took only arguments.

## Cause

The check trusted the caller's row, and looked only at a filter's left side.

## Fix

`crates/script/src/hidden_columns.rs` looks at both sides, and takes every column to be under a client's control. A hidden column may be compared only with a constant, `q.caller`, or the column of the same name in a row that no argument names. Any other column of a row that an argument or a column names must be shown, by the same select or by one for that very row. Stored games load as before, and the changelog has the step.

## What is left

The comparison with the column of the same name stays, since it is how a game shows "my team" without showing everybody's team. If a call lets the client set that column freely, or choose whose row is read, the client can still try values. A publish cannot tell such a call from one that guards the column, since that depends on what the call's code does. To refuse the form would leave a game of secret teams with no safe query. The manual says what to guard.

## Test

`no_row_that_a_client_controls_or_names_gives_a_hidden_column_away` in `crates/script/tests/logic/declarations.rs`. It was seen to fail without the fix. The finder's game is now refused. `no_call_lets_a_client_try_values_in_its_own_column_of_the_same_name` beside it is expected to fail.
