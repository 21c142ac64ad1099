# backup-20: An export could not be loaded if the owned rows came before their owners

**Status:** fixed

## How it showed

With 4,000 players who own 60 items each, every part of the players was rejected for its size.

## Cause

A thousand owners took all the rows that were waiting for them along in one transaction.

## Fix

A load is planned like a step that cannot be refused: once it carries enough, the rows of further owners follow in later transactions.

## Test

`owners_are_loaded_however_many_rows_are_waiting_for_them`

## Cost

None.

## Review

An independent review loaded 6,000 items ahead of their owners six times, and killed a node during each load. Every row was there once, also after a restore.
