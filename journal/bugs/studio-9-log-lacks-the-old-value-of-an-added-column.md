# studio-9: `zonedb log` lacks the old value of a column that a publish has added

**Status:** open

## How it showed

An independent tester who worked as a studio would (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use. **Script:** `9_log_lacks_the_old_value_of_an_added_column.py`.
- **Promise:** "The columns that changed. `old` has their former values" (`zonedb log --help`, which excuses missing columns only in whole rows). "`zonedb log` has the old values of recent changes" (`docs/operating/secure.md`). The guide to migrations does say that it "shows rows as stored".
- **Seen:** `gems` is added with a default of 50, which is later lowered to 5. A call takes an old player's 50, and the log has `"columns": {"gems": 0}, "old": {}`. The present source would suggest 5. 3 of 3 runs. If the column was always there, the control, `old` has 50 in 3 of 3.
- **Cause:** `change` in `crates/zonedb/src/operate/log_json.rs` prints only the cells that were stored.
- **Elsewhere (from reading):** A deleted row lacks such columns too, so one that is loaded again from its line gets the new default.
- **Direction:** Fill in the value that a missing cell stands for, which the schema keeps.

## Test

`testing/known-bugs/studio/9_log_lacks_the_old_value_of_an_added_column.py` is expected to fail.
