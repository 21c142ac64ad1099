# shift-5: The rest of an interrupted CSV load takes a new default for its empty cells

**Status:** a slip in the changelog

## How it showed

An independent tester of the operator's tools (a model) interrupted a load, and published a default for a column whose cells were empty. The load was finished, with null in its earlier rows and the default in the others. The changelog said that a job is refused once its empty cells mean something else.

## Cause

That sentence was wider than [its fix](x-empty-cells-change-meaning-within-a-load.md), which is about empty strings. Here the cell means the column's default both times, and a changed default applies only to the rows that are made afterwards, as the guide to migrations says.

## Fix

Only the changelog's sentence is corrected. Refusing the job would keep the same file from finishing a load after a harmless publish.

## Test

None, since the engine is unchanged. `backup::files::a_sheet_whose_empty_cells_have_got_another_meaning_counts_as_other_rows` covers empty strings.

## Cost

None.
