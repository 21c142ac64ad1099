# x-undo-runbook: "Undo a bad publish" cannot be followed if the bad version migrated

**Status:** fixed

## How it showed

A developer of tests (a model) followed the runbook for a version that changed a unit, cut a text short and deleted a row. The staging world of step 4 refused the corrected game.
Once past that, the deleted row came back with its text cut short.

## Cause

Step 1 gives the corrected game the bad migration and one that converts back. Both are new to a world from before the bad publish, and a publish brings only one for each table.
Step 4 also repaired rows before it loaded the deleted ones, which have the bad migration in the staging world.

## Fix

The document alone is corrected, since these were slips in it and the engine did what the guide to migrations says. Step 4 publishes the two migrations one after the other, and repairs again after the load.

## Test

`backup::undoing::undoing_a_bad_migration_loses_no_row_no_value_and_no_play`.

## Cost

None.
