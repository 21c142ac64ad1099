# logic-23: A start hook is used up on a new shared table before that table can be filled

**Status:** fixed

## How it showed

An independent tester (a model) gave a world a second shared table, with a start hook that places a camp for each of its rows. The hook ran at once on the empty table, and never again.

## Cause

A hook waits only for the first version of all the shared tables, and a table cannot be filled before it is published.

## Fix

`zonedb publish`, `dev` and `test` refuse to add a shared table and a start hook at once, if the shared tables have had their first version. The refusal names the order that works.
Waiting for the table was rejected. All of a zone waits for its start hook, so a live world would stop until the share, and for ever at a table that is empty on purpose.

## Test

`backup::files::a_publish_names_a_migration_that_it_removes_and_refuses_a_hook_beside_an_unfilled_table`, `dev::a_save_is_judged_as_a_publish_is` and `migrations::a_test_cannot_publish_a_start_hook_beside_an_unfilled_table`.

## Cost

Two publishes are needed even if the hook does not read the table.
