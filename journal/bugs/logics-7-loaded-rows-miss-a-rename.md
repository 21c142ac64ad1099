# logics-7: An exported value is loaded into the column that has taken its column's name

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) renamed `gold` to `copper`, added a new `gold`, and loaded a player from an earlier export. The player's 5,000 copper came back as gold.

## Cause

An export names columns only by their names, and the check of [studio-10](studio-10-loaded-rows-miss-their-migration.md) compared only migrations. A column or a table that is dropped and declared again had the same fault.

## Fix

A publish records each name that a table, key or column gives up. When another takes it, exports list a tag such as `gold#2` among the table's migrations. `load` and `share` refuse a row that uses the name without the present tag. A world without that past ignores the tag, so an export still moves to a new world.

Comparing columns' ids was rejected. A staging world that is made afresh from the same source has other ids, and nothing tells it from a restored copy. The records are strings in the list of skipped migrations, which release 0.3 decodes and passes on, so they need no gate.

## Test

`backup::migrations::an_exported_value_is_not_loaded_into_a_column_that_has_taken_its_columns_name` and `backup::files::an_export_is_refused_just_if_a_name_in_it_has_since_got_another_meaning`.

## Cost

A world that has used a name again needs `--ignore-migrations` for the exports of one that has not. The names that release 0.3 gave up are the subject of [x-unrecorded-names](x-unrecorded-names-of-release-0-3.md).
