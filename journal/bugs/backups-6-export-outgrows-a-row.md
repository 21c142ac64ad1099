# backups-6: An export cannot be loaded once a struct has gained a field

**Status:** open

## How it showed

An independent tester of backups (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use, with a long list of structs. **Script:** `6_export_outgrows_a_row.py`.
- **Promise:** "`zonedb load` takes the files back, in any order, into a world of any grid" (`docs/operating/restore.md`). The fix of backup-21 is incomplete.
- **Seen:** A row has 3,000 structs of two small integers. A publish adds a field with a default to the struct. Loading the export fails with "it takes more than 65536 bytes", which refuses the whole file. It showed in 4 of 4 runs, and in none of 4 controls. The control adds no field.
- **Cause:** The export writes the defaults inside structs (`Typed::object` in `crates/protocol/src/json/typed.rs`). `new_row` (`crates/protocol/src/json/fields.rs`) drops only whole columns that equal their defaults.
- **Elsewhere (from reading):** `share`, the fields of enums' variants, and lists of integers that were widened to floats.
- **Fix:** Give an oversized row its smallest encoding at every depth.

## Test

`testing/known-bugs/backups/6_export_outgrows_a_row.py` is expected to fail.
