# leads-25: An empty cell is refused once a string's default has been removed

**Status:** open

## How it showed

An independent tester who followed up other testers' leads (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

PROMISE, in 3 runs of 3: "A string that has neither is empty" (`docs/guides/spreadsheets.md`). A new world with the same game accepts the file.
By reading, `is_required` in `crates/zonedb/src/operate/spreadsheet/header.rs` takes the old rows' default for the present one. Ask as `new_row` does.

## Test

`testing/known-bugs/leads/25_empty_cell_is_refused_after_a_publish.py` is expected to fail.
