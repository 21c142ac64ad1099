# logic-130: A file for `zonedb share` that names a table twice keeps only the second list

**Status:** fixed

## How it showed

The rows of the first list were deleted without a word.

## Cause

The file was read into a map.

## Fix

Such a file is refused, with the table's name and the line.

## Test

`a_file_that_names_a_table_twice_is_refused`, in `crates/protocol/src/json/shared.rs`.

## Cost

None.

## Review

An independent review named a table twice through an escape and with empty lists, repeated a key, and joined two documents. Each file was refused. A row that names one member twice is accepted.
