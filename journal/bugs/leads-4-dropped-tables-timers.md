# leads-4: A dropped table's timers deleted the rows of its successor

**Status:** fixed

## How it showed

An independent tester of suspected bugs (a model) dropped a table of 300,000 rows, and declared it again before the sweep had ended. The old rows' timers deleted all 20 new rows that had their keys.

## Cause

Only the sweep ended those timers. A handler gets just a key, and the table's name meant the new table. Messages, requests and replies to the old rows ran in the same way.

## Fix

No logic runs for a row of a dropped table. A message or request to one fails, so its sender can undo its part. When such a row's timer is due, the row is deleted ahead of the sweep.

## Test

`migrations::nothing_runs_for_a_dropped_tables_row_that_the_sweep_has_yet_to_delete`.

## Cost

None.
