# leads-10: `--encoding` garbled a JSON file of the same share

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) shared Excel's CSV together with a JSON file. `Köln` was stored as `KÃ¶ln`.

## Cause

The flag applied to every file.

## Fix

It applies only to CSV. A sheet is refused if it has bytes that are not valid in the named encoding, or if that has one byte a letter and the sheet's first MiB reads as UTF-8 with other letters.

## Test

The cluster test in `spreadsheets.rs`, and `a_named_encoding_garbles_no_file_that_is_in_another`.

## Cost

JSON in another encoding must be saved as UTF-8 first.
