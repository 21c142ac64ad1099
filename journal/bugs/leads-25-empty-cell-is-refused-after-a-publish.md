# leads-25: An empty cell is refused once a string's default has been removed

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) removed a string's default. A sheet's empty cell was then refused as missing.

## Cause

The reader of headings took the default of old rows for the declared one.

## Fix

It is given the table with the defaults that a new row gets.

## Test

`backup::files::a_sheet_may_leave_out_an_owned_rows_key_and_a_string_that_has_lost_its_default`.

## Cost

None.
