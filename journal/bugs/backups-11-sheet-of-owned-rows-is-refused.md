# backups-11: A sheet of owned rows without keys is always refused

**Status:** fixed

## How it showed

An independent tester of backups (a model) loaded a sheet of items without keys for a chest that existed. It was refused, because each must come right after its owner.

## Cause

The load knew an owner's zone only from the row before.

## Fix

Such a row is made in the home of its owner's key, and finds its owner from there.

## Test

`backup::files::a_sheet_may_leave_out_an_owned_rows_key_and_a_string_that_has_lost_its_default`.

## Cost

As for a row with a key, a mistyped owner is not refused. The row waits for it.
