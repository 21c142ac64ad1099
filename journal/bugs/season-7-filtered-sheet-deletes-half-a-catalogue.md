# season-7: A filtered sheet deletes half of a catalogue

**Status:** fixed

**Class:** lost data

**Found by:** An independent tester (a model) who ran a game through a season of publishes and repairs.

**How it showed:** A sheet with every second row left 500 of 1,000 wares, with no flag.

**Cause:** A loss needed consent only above half of its table.

**Fix:** A file needs `--discard` if it deletes or resets more than ten rows of a table, counted over all its columns. `zonedb dev` keeps the earlier threshold.

**Cost:** Larger edits take a flag. The test of `backup/destroying.rs` had accepted 15 of 30 rows, and now accepts 10 and refuses 11.

**Test:** `a_file_takes_from_more_than_ten_rows_of_a_table_only_what_the_operator_names` in `crates/zonedb/tests/cluster/backup/phases.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
