# reports-4: Sharing the CSV of `zonedb sql` again changed the table's text

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of SQLite, spreadsheets and S3 (a model) found it on real processes. `+5 strength` became `'+5 strength`, and a carriage return became two characters. An empty string came back as null or a default.

## Cause

The guard and the escapes had no inverse, and could not be told from a real apostrophe or backslash.

## Fix

`spreadsheet/text.rs` has both directions. A text that looks guarded is guarded again, and all escapes have the form `\u{d}`, which no designer writes by accident. A cell is decoded only if it is exactly what the encoder gives for some text, so `'Tis`, `'+' to zoom` and `C:\new` stay.
Null and an empty string are spelt out only in columns where an empty cell means something else. Text is always quoted.

Two options lost. A mark on the whole file does not survive a spreadsheet, while the guards do. Telling `""` from an unquoted empty cell would misread the files of programs that quote every cell.

## Cost

A designer's own cell `'+5` is now read as `+5`, as a spreadsheet reads it when it is typed. `\r` and `\t` in the CSV have become `\u{d}` and `\u{9}`, so one expectation of `every_format_keeps_text_as_text_and_no_file_is_replaced_unasked` changed.

## Test

`the_csv_of_sql_gives_the_rows_that_it_was_printed_from`, and the tests in `spreadsheet/text.rs`.
The first was seen to fail without the decoding.

The finder's script failed on `5362233a`, and now holds: `share` finds the table unchanged.
