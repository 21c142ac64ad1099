# backups-4: A line with only a note became a row

**Status:** fixed

## How it showed

An independent tester of backups (a model) loaded two vouchers with a remark between them, in the `# Notes` column. The world got a third voucher, with the default gold.

## Cause

The tests for an empty line and for a title counted the cells of notes.

## Fix

Both leave out those cells. A line with too few cells is refused all the same, since a value may have joined its note.

## Test

`a_line_with_only_a_note_is_no_row` in `crates/zonedb/src/operate/spreadsheet`.

## Cost

None.
