# tools-9: A restored world reports the old world's backup as its own

**Status:** open

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** WRONG, minor. **Takes:** a restore onto the old addresses while the old agent runs.
- **Promise:** OP1, PK6. Status says "The backup of cluster NEW in backup can restore ..., 5.7 s ago", and later that it is BEHIND.
- **Cause:** `on_backup_order` (crates/node/src/node/backup.rs) keeps a status that it heard before it had a map, and `BackupStatus` names no cluster. **Sibling:** the nodes' `zonedb_backup_age_seconds`.

## Test

`testing/known-bugs/tools/9_restored_world_reports_the_old_worlds_backup.py` is expected to fail.
