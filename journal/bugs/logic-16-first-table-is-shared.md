# logic-16, logic-20: Start hooks and events failed if the game's first table was shared

**Status:** fixed

## How it showed

- logic-16: a start hook that read no shared table waited for the shared tables to be filled.
- logic-20: an event for another zone was rejected as a write to a shared table.

## Cause

The row that stands for a zone has table number 0. Each tick looked that row up, which counted as a read of the shared tables, and an event's addressee was checked as a row of that table.

## Fix

A tick of a zone looks up no row, and an event's addressee is not checked. The zone's row keeps its number, because logs and queued messages hold it.

## Test

`a_start_hook_runs_and_its_event_crosses_a_border_although_the_first_table_is_shared`.

## Cost

None.

## Review

An independent review read the test, and how a start hook waits for the shared tables. It found no fault.
