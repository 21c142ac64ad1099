# cairn-2: A moved world made rows without keys again

**Status:** partly fixed
**Class:** wrong answer

## How it showed

An independent tester of backups (a model) moved a world that had got a table after its first publish. The old world refused a renamed copy of a file that it had loaded, and the new one loaded it: 4 rocks for 2.

## Cause

Both of [the records of rows without keys](k-load-twice.md) hashed the ids of tables and columns, which a move does not keep.

## Fix

Both hash names. The file's record also leaves out which columns a spreadsheet's headings were given, since that too is in ids.

## What is left

The values of struct fields and owners still have ids, so after a move such rows are known only by their file's bytes. A load into a table that has been renamed since counts as new.

## Test

`rows_without_keys_are_made_again_only_under_a_name_that_the_operator_gives`, in `crates/zonedb/tests/cluster/backup/reloading.rs`, now moves to a world with other ids. It was seen to fail without the fix. No test moves a spreadsheet's record.
The finder's script holds on real processes.
What is left has no test yet.

## Cost

A row without a key is encoded with its columns' names for its hash. No release has written the earlier records.
