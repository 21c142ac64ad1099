# backups-3: A stray quote in a spreadsheet swallowed rows, and `share` deleted them

**Status:** fixed

## How it showed

An independent tester of backups (a model) shared five rows of CSV that lacked one closing quote. Two rows became part of another's name, and were deleted.

## Cause

The library accepts text after a closing quote, so any later quote closed the stray one.

## Fix

Each record's own text is checked, and a cell that goes on after its closing quote is refused with both lines. Two stray quotes can also match, as in `"Tis` above `12"`. That is well-formed, so it is refused only if its first line has a row's cells, and a later one has a row's numbers too. A first version missed a quote in a heading, which the test of slips found.

## Test

`a_line_that_could_be_read_in_two_ways_is_refused` and `no_file_with_one_slip_is_read_as_fewer_rows` in `crates/zonedb/src/operate/spreadsheet`.

## Cost

A cell whose lines really look like rows of its own table must be given as JSON.
