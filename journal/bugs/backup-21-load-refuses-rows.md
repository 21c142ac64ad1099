# backup-21: `zonedb load` refused three kinds of rows that a world may hold

**Status:** fixed

## How it showed

It refused the rows of an owner who had been given 40 MiB, a row of nearly 64 KiB after a column with a default was added, and an owner followed by 60,000 rows without keys.

## Cause

The limit on what a row may own was applied to loads. An export writes defaults, which a load then stored. A part was never cut among one owner's rows.

## Fix

Loaded rows count as gifts. A row that is too large drops the values that equal their defaults. A part is cut among an owner's rows at 48,000 rows or 7 MiB. Smaller loads are cut as before, so one that an earlier release began can be resumed.

## Test

`a_row_that_gifts_had_taken_past_what_it_may_own_is_loaded_with_all_of_it`, `an_owner_with_sixty_thousand_rows_and_a_row_that_fits_only_without_its_defaults_are_loaded`

## Cost

None.

## Review

An independent review interrupted and resumed a load in which one owner had 52,000 rows without keys, on three nodes. Every row was made once.
