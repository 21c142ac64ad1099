# logics-7: An exported value is loaded into the column that has taken its column's name

**Status:** open

## How it showed

An independent tester of the fixes (a model) renamed `gold` to `copper`, added a new `gold`, and loaded a player from an earlier export. The player's 5,000 copper came back as gold.

## Cause

An export names columns only by their names, and the check of [studio-10](studio-10-loaded-rows-miss-their-migration.md) compares only migrations. A column or a table that is dropped and declared again has the same fault.

## Fix

None has been made. An export could state the ids of its table and columns, and its revision, for a load into a related world to compare.

## Test

`backup::migrations::an_exported_value_is_not_loaded_into_a_column_that_has_taken_its_columns_name` is expected to fail.

## Cost

None so far.
