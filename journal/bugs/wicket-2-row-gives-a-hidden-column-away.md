# wicket-2: A filter that reads `q.row()` gives a hidden column away

**Status:** fixed
**Class:** security hole

## How it showed

An independent tester of hooks and access (a model) found a hidden `gold` in two ways that the fix of [k-hidden-filter](k-hidden-filter.md) accepted. With `.where("gold", ">=", q.row(hero, q.caller).least)` and a call that sets `least`, it took eight tries, and the changelog recommended that form. With `q.from(ware).where("price", "<=", q.row(hero, a.who).gold)` it took only arguments.

## Cause

The check trusted the caller's row, and looked only at a filter's left side.

## Fix

`crates/script/src/hidden_columns.rs` looks at both sides, and takes every column to be under a client's control. Its first rule still let a hidden column be compared with the caller's column of the same name, which a call may set. [quill-4](quill-4-shown-column-of-a-row-that-is-not-shown.md) has the present rule, without that exception. Stored games load as before, and the changelog has the step.

## Test

`no_row_that_a_client_controls_or_names_gives_a_hidden_column_away` in `crates/script/tests/logic/declarations.rs`. It was seen to fail without the fix. The finder's game is now refused.
