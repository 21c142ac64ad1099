# logic-19: `zonedb share` never succeeds while a timer changes a row of another shared table

**Status:** fixed

## How it showed

With a world clock that advances ten times a second, three runs on a file of 100,000 wares all failed with "the shared tables were changed by someone else meanwhile". The file named no table that the timer touched.

## Cause

The shared shard rejected each part of an upload unless the version of all the shared tables was still the upload's base.

## Fix

An upload names its tables, and is rejected only if one of those has changed since its base. The writer keeps each table's last change in memory. A new writer takes all to have changed when it began, so a failover costs one more attempt.

## Test

`an_upload_conflicts_only_with_changes_of_its_own_tables`, in `crates/shard/tests/shard/uploads.rs`.

## Cost

An operator's upload has a new field.

## Review

An independent review found that a failover in the middle of an upload hid a conflict. That is [logic-511](logic-511-upload-misses-a-conflict-after-a-failover.md), which is fixed.
