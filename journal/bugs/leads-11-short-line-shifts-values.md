# leads-11: A CSV line with too few cells was accepted

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) shared `2,sword,40` under `id,name,weight,price`. The sword weighed 40, and was free.

## Cause

Cells were not counted.

## Fix

A row needs a cell for each heading, and as many cells as the first row, since one delimiter too many shifts values as well.

A generated key that had passed through a spreadsheet was misread in silence too, because a spreadsheet keeps 15 of its 16 digits. Such a number is refused unless another in its column shows a 16th digit, or `--exact-digits` is given.

## Test

`a_line_that_could_be_read_in_two_ways_is_refused` and `no_file_with_one_slip_is_read_as_fewer_rows` in `crates/zonedb/src/operate/spreadsheet`.

## Cost

A file that leaves out the delimiters of its last empty cells is refused. So is a sheet whose few generated keys all happen to end in 0, until the flag is given.
