# ops-2: Deleting `cluster` from exported lines turned off the check of migrations

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) deleted `cluster` from a line, as the manual advises for a clash of keys. A chest of 50 gold was loaded as 50 copper.

## Cause

An export left out an empty list of migrations, so nothing then marked the line as exported.

## Fix

Lines and the file of shared tables always have the list. An export of release 0.2 is byte for byte a file that somebody could have written for the running game, so no check can refuse it.

## Test

`backup::files::an_export_whose_source_is_deleted_is_still_checked_for_migrations`.

## Cost

A line is up to 16 bytes longer. Release 0.3's `load` and `share` refuse the member, so use this release's commands, which also work on its clusters.
