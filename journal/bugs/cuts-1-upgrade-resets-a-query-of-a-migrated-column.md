# cuts-1: A rolling upgrade resets every stream that reads a column which came with a migration

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use.
- **Promise:** UP1 ("no stream is reset") and S6.
- **Seen:** a client of an edge gets `Redefined` without any publish, and its other query lost up to two events. The migration had finished on the last release.
- **Cause:** 2ae6fae8 fills `Rule::min_revision` (`crates/views/src/plan.rs`) from `filled_from`, which changes the plan's fingerprint. The journal's leads-1 mentions a new snapshot, but `upgrade.md` and the changelog do not. Hash the earlier `min_revision` instead.
- **Last release:** no. It is a regression.

## Test

`testing/known-bugs/cuts/1_upgrade_resets_a_query_of_a_migrated_column.py` is expected to fail.
