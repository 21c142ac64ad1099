# studio-11: The last good source is accepted over rows that the bad version has migrated

**Status:** open

## How it showed

An independent tester who worked as a studio would (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use. **Script:** `11_last_good_source_is_accepted_over_migrated_rows.py`.
- **Promise:** "If the bad version added, renamed, retyped or migrated anything, first copy those declarations into it ... A publish that lacks one is refused, and names it" (`docs/operating/restore.md`).
- **Seen:** The bad version multiplies a column by 100, from gold to copper. Four seconds later the last good source is published with no warning, and a player who had 7 gold has 700. 3 of 3 runs. If the bad version also renames the column, the control, it is refused in 3 of 3.
- **Cause:** `check_removed_migrations` in `crates/zonedb/src/operate/publish.rs` refuses only while rows are left, as `docs/guides/migrations.md` says. The two documents disagree.
- **Elsewhere:** Copying the migration, as the runbook says, would not help either, since the old logic needs one that converts back.
- **Direction:** Correct the runbook, and let a publish name each migration that it removes. It could refuse a source that the world has run before that migration.

## Test

`testing/known-bugs/studio/11_last_good_source_is_accepted_over_migrated_rows.py` is expected to fail.
