# x-empty-cells: An interrupted CSV load read its empty cells in two ways

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) interrupted a load, made a string column optional, and ran the load again. 9,000 rows had `""` and 141,000 had null.

## Cause

A job was known by its file and its flags, as in [seals-1](seals-1-file-read-otherwise-counts-as-loaded.md). But the game decides whether an empty cell is an empty string or no value.

## Fix

The file's hash also covers the columns in which an empty cell was read as a string.

## Test

`backup::files::a_sheet_whose_empty_cells_have_got_another_meaning_counts_as_other_rows`.

## Cost

Such a job is refused as one with other rows, even if it had finished. The operator loads the missing rows under another name.
