# studio-11: The last good source is accepted over rows that the bad version has migrated

**Status:** fixed

## How it showed

An independent tester who worked as a studio would (a model) published a migration that multiplies gold by 100, and then the last good source. It was accepted without a word, although the runbook promised a refusal.

## Cause

The runbook and the guide to migrations disagreed. The guide lets a finished migration be removed.

## Fix

A publish now names each migration that it removes, and says that rows stay as they are. It cannot refuse, since removing a finished migration and going back to the source before it can be the very same publish.
The runbook had a plain slip: copying the migration, as it said, would not have helped. It now asks for one that converts back.

## Test

`backup::files::a_publish_names_a_migration_that_it_removes_and_refuses_a_hook_beside_an_unfilled_table`.

## Cost

Tidying a finished migration away prints a warning.
