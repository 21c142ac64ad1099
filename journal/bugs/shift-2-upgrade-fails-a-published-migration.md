# shift-2: The upgrade made a migration of release 0.3 fail

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) upgraded a world whose migration returned `undefined` in a struct's field. Calls were rejected, and an export of that release's backup lacked the rows that had yet to be migrated.

## Cause

The fix of [tools-2](tools-2-undefined-inside-a-struct.md) applied its rule to games that were already published.

## Fix

A game that release 0.3 or an earlier one has stored is refused `undefined` only for a whole column, as it was there.

## Test

`migrations::a_migration_that_release_0_3_has_published_may_leave_a_field_of_a_struct_undefined`, in the shard's tests.

## Cost

Such a game lacks the guard against a misspelt column inside a struct until it is published again.
