# ops-9: A delimiter too many, or two stray quotes, changed a sheet's rows in silence

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) shared a sheet with an unquoted decimal comma in every row and an empty last column. A price of 900 became 25. Two ditto marks also swallowed a row whose line had a quoted comma.

## Cause

A long row was compared only with the first row. The search for swallowed rows split their lines inside quotes too.

## Fix

No row may have more cells than the line of headings. A line inside a quoted cell is also tried with its own well-formed quotes.

## Test

`a_line_that_could_be_read_in_two_ways_is_refused`, in `crates/zonedb/src/operate/spreadsheet/tests.rs`.

## Cost

A file whose rows end with a delimiter is refused unless its headings do too. The error says so.
