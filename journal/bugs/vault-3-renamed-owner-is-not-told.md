# vault-3: A feed was not told that an owner's or a room's table had been renamed

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of backups (a model) found it on real processes. With `--tables item`, a publish renamed `hero` to `champion`. The warehouse went on naming `hero` as the owners' table until some item changed.

## Cause

The feed prints a line for a publish only if the selected tables' descriptions differ, and those do not name the tables of owners and rooms.

## Fix

The comparison includes the names of all tables that a selected table's place can name.

## Cost

Such a publish prints one more line.

## Test

`a_feed_is_told_that_the_table_of_its_rows_owners_has_been_renamed` was seen to fail without the fix. No test renames a room's table. The finder's script now holds.
