# vellum-4: Rows without keys were created again after a name was reused or a column widened

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of backups and publishes (a model) loaded a row without a key, renamed its column, and gave a new column the former name. The same row from another file was then created again. So it was after the column had become a float.

## Cause

[The record of such rows](cairn-2-moved-world-loads-rows-twice.md) hashed each column's first name, which the schema forgets once another column takes it. It also hashed 3 and 3.0 differently.

## Fix

A job also leaves and checks a record in which each column has its first id, which no publish changes. The records by names stay, since a move changes ids. A whole float is hashed as an integer, in lists and structs too.

The finder proposed to take the first name whatever has had it since. But the schema has one record for each name, which passes to the new column, so that would have needed a new stored form.

## What is left

A move forgets both former names and ids, which is [cairn-2](cairn-2-moved-world-loads-rows-twice.md). So rows from before a move that has reordered their columns also count as new once such a column's name is reused.

## Cost

A row without a key is hashed once more, and a job with such rows reads and holds one more record. After a move that has reordered a table's columns, a load whose rows all equal an earlier job's by ids is refused until it gets `--job`. No release has written the earlier records.

## Test

`rows_without_keys_are_known_after_a_name_is_used_again_or_a_column_is_widened` in `crates/zonedb/tests/cluster/backup/reloading.rs`. It was seen to fail without the fix, for both tables. The finder's script holds unchanged, also with `--widen`.
