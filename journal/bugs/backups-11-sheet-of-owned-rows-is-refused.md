# backups-11: A sheet of owned rows without keys is always refused

**Status:** open

## How it showed

An independent tester of backups (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use. **Script:** `11_sheet_of_owned_rows_is_refused.py`.
- **Promise:** For an empty cell "`load` generates a key", and an owner is "a column for each part, such as ... `at.table`, `at.key`" (`docs/guides/spreadsheets.md`).
- **Seen:** A sheet of items for a chest that exists fails with "it must come right after its owner". That rule is in `zonedb load --help`, but no sheet can follow it, since a sheet has one table. It showed in 3 of 3 runs, and in none of 3 controls. The control gives a key.
- **Cause:** The last arm of `route` (`crates/operator/src/load.rs`).
- **Fix:** Send such a row to the home of its owner's key, which is where a row that follows its owner goes already.

## Test

`testing/known-bugs/backups/11_sheet_of_owned_rows_is_refused.py` is expected to fail.
