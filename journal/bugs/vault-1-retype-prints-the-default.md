# vault-1: A retype made the feed print the column's default as every row's value

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of backups (a model) found it on real processes. In a table that had had 63 columns, a migration retyped `gold` and kept the amounts. The warehouse then had 0 for every row, and the world 500. It came with the fix of [season-19](season-19-retyped-column-has-no-name.md).

## Cause

An update had only the cells that differ. A column that takes over an id can find its new value in the cell already, and the reader took the missing cell for the default. The same hid a new column's value, and the null that a retyped optional column had held.

## Fix

An update that takes a row through revisions carries the cells of every id that those reset, even if they are equal. One function, `Schema::changed_columns`, says so for the writer and for the reader of a row that moves as it is migrated.
Where an older log lacks a retyped column's cell, the line leaves the column out.

## Cost

A migration's update is larger by the cells that it resets to what they were. It needs no new record.
The migrations that release 0.5 logged do not hold those cells, so their lines cannot be complete. A column that took over another's id and value is missing there, and a retyped column's earlier null shows as its default. The manual says so.

## Test

`a_migration_prints_the_values_that_leave_their_cells_as_they_were` has all three cases, and was seen to fail without the fix. No test has a row that moves as it is migrated, or such a log of release 0.5. The finder's script now holds.
