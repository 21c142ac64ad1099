# k-hidden-filter: A filter with a client's argument reveals a hidden column

**Status:** fixed
**Class:** security hole

## How it showed

A reviewer of the documents and the code (a model) listed it. A client finds the value by asking with different arguments. A null argument also switches a filter off. The manual only warned of the first.

## Cause

A publish accepted any filter.

## Fix

A publish refuses a filter on a column that one of its tables hides, if the value is an argument, or a column of a row that an argument leads to. No null argument can then switch such a filter off. Stored games load as before. [wicket-2](wicket-2-row-gives-a-hidden-column-away.md) extends the rule to `q.row()`.

No mark for an intended filter is needed: the query shows the column instead. With `==`, as for an invitation's code, the client then sees only the value that it gave.

An area that a client chooses still tells it where rows are, even if their position is hidden. To refuse that would refuse every list of who is in a given place, whose purpose is to tell just that. The manual says so.

## Cost

Such a game must change its query before its next publish. The audit's random queries compare a hidden column with a constant, where they used an argument. For a short while they showed every filtered column instead, which left filters on hidden columns untested.

## Test

`no_argument_decides_a_filter_on_a_hidden_column` in `crates/script/tests/logic/declarations.rs`. It was not run without the fix. The script that showed the bug failed without it, and holds unchanged.
