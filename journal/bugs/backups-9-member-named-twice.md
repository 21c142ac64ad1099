# backups-9: Two JSON rows that had run together were read as one

**Status:** fixed

## How it showed

An independent tester of backups (a model) shared a file that lacked the braces between two rows. The first row was deleted, and the second got its price.

## Cause

Rows were read into a map, which keeps the last of two members.

## Fix

`share`, `load` and the cells of a sheet read JSON through one type that refuses a repeated member at any depth.

## Test

`a_line_that_could_be_read_in_two_ways_is_refused` and `no_file_with_one_slip_is_read_as_fewer_rows` in `crates/zonedb/src/operate/spreadsheet`.

## Cost

None.
