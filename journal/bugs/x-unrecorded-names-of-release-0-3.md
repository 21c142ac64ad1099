# x-unrecorded-names: An export was misread if release 0.3 had given up one of its names, or used it again

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) suspected it by reading, and a developer (a model) showed it on real processes. Release 0.3 exported a player and renamed `gold` to `copper`. After the upgrade, a publish added a new `gold`, and a load put the player's 5,000 copper there.

## Cause

The fix of [logics-7](logics-7-loaded-rows-miss-a-rename.md) relies on records that only this release's command writes. The command of release 0.3 can publish until an upgrade is finalized.

## Fix

That release does store which tables and columns were renamed, and that some were dropped. Each publish now notes a checksum of those traces, so any others are known to be that release's. A table that has such a trace, or that may have taken such a table's name, gets the tag `release-0.3#CHECKSUM`. A relative's export without that tag is refused. A recorded name whose holder has changed without a record counts as used again.

Refusing only the misread rows is not possible. If release 0.3 drops `gold` and adds it again, its exports from before and after can be the same bytes, and the world has not kept the name.

## Test

`an_export_is_refused_if_release_0_3_has_given_up_one_of_its_names_or_used_it_again` and `an_export_is_refused_if_release_0_3_has_renamed_its_column_a_second_time`, in `crates/script/tests/logic/evolution.rs`. They imitate the old command by removing the records that it would not write.

## Cost

If release 0.3 has published a rename or a drop, its own exports of the tables concerned need `--ignore-migrations` in that world and its relatives, even if they are later. An unrelated world takes them as before, unless its family or the export's is unknown. A schema keeps one more short string for each table that has had a rename or a drop.
