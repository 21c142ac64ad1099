# leads-20: Old bindings read a renamed table as empty, and a renamed optional column as null

**Status:** fixed

## How it showed

An independent tester (a model) found it while following up leads. A Rust program got `Ok([])` and `None` where the documents promise `Outdated`. The C# bindings had the same fault.

## Cause

Bindings look tables and columns up by name, and took a name that was missing for a table without rows or a column without a value.

## Fix

Reading a table fails unless the result's query shows a table of that name, and an optional column must be present, if only as null. Rust gives `Outdated`, also to a callback that is brought a row under an unknown name while one of its own tables is missing. C# throws an `InvalidCastException`, and reports one at each such snapshot.

## Test

`old_bindings_are_outdated_by_the_renaming_of_a_table_or_of_an_optional_column`, among the cluster tests, and "old bindings throw for a renamed table or optional column" in the C# tests.

## Cost

Bindings must be generated again to check optional columns and Rust callbacks. A table or an optional column that a publish has dropped or hidden now gives the error too, since bindings cannot tell that from a rename.
