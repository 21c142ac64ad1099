# k-sql-messages: `zonedb sql` leaves out what is in a message, and does not say that any is under way

**Status:** open
**Class:** wrong answer

## How it showed

A reviewer of the documents and the code (a model) listed it. A sum of gold is too low while some of it is in a message or a reply. `export --rows-only` does the same. The manual states it, but the output does not.

## Cause

Both read only rows.

## A fix to try

Print how many messages were under way at the cut.

## Test

[`k/sql_messages.py`](../../testing/known-bugs/k/sql_messages.py) is expected to fail.
