# vault-6: `share` silently took apostrophes out of a designer's text

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of backups (a model) found it on real processes. The cell `'+5' is the bonus` became `+5' is the bonus`. It came with the fix of [reports-4](reports-4-csv-does-not-come-back.md).

## Cause

A cell is decoded if `zonedb sql` could have written it. That escaped an apostrophe only directly after a sign, so a quotation that begins with a sign was such a cell.

## Fix

A text that needs a guard has all its own apostrophes escaped. So a cell with any apostrophe that is not a guard stays as it is.

## Cost

The text `-it's` is written as `'-it\u{27}s`. A cell whose only apostrophes are exactly the guards, such as `'+5`, still loses them, as it does when it is typed into a spreadsheet. Nothing in such a cell tells it from the CSV of `+5`.

## Test

`a_designers_quotation_that_begins_with_a_sign_keeps_both_its_marks` was seen to fail without the fix. The finder's script now holds.
