# x-stale-former-name: A former name led to another column that had taken its column's id

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) found it by reading, and a test on the cores confirmed it. This release renamed `gold` to `copper`, release 0.3 dropped `copper`, and a later publish added `tin`. A load that was run again would then have put its `gold` into `tin`.
A table uses an id again only once it has used all 63, so this takes a very wide or very old table. It has not been shown on real processes.

## Cause

The record of a former name has its column's id. The command of release 0.3 drops a column without marking that record, as in [x-unrecorded-names](x-unrecorded-names-of-release-0-3.md).

## Fix

No former name leads to an id that has ever been dropped. Both releases record those ids in the table's revisions.

## Test

`a_former_name_does_not_lead_to_a_column_that_has_taken_its_dropped_columns_id`, in `crates/script/tests/logic/evolution.rs`, got `tin` without the fix. It imitates the old command by removing the records that it would not write.

## Cost

If a column that has a reused id is renamed during an interrupted load, the load no longer knows its former name.
