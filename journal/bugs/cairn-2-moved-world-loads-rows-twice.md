# cairn-2: A moved world made rows without keys again

**Status:** partly fixed
**Class:** wrong answer

## How it showed

An independent tester of backups (a model) moved a world that had got a table after its first publish. The old world refused a renamed copy of a file that it had loaded, and the new one loaded it: 4 rocks for 2.

## Cause

Both of [the records of rows without keys](k-load-twice.md) hashed the ids of tables and columns, which a move does not keep.

## Fix

Both hash names. The file's record also leaves out which columns a spreadsheet's headings were given, since that too is in ids.

The same goes for the fields of structs, for variants and for the tables of owners and rooms. If the game has former names, a job also leaves and checks both records under the first name of each table and column, which no rename changes.

## What is left

A move forgets former names. So rows that were loaded before a rename count as new after a later move, if the table or a column has its new name.

## Test

`rows_without_keys_are_made_again_only_under_a_name_that_the_operator_gives`, in `crates/zonedb/tests/cluster/backup/reloading.rs`, now moves to a world with other ids. It was seen to fail without the fix. No test moves a spreadsheet's record.
The finder's script holds on real processes.
`rows_without_keys_are_known_after_renames_and_a_move` there covers structs, variants, owners and renames, and was seen to fail without the fix. `rows_without_keys_are_known_after_a_rename_and_then_a_move` is expected to fail.

## Cost

A row without a key is encoded with its columns' names for its hash, and twice in a game with former names. No release has written the earlier records.
