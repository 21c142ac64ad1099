# leads-19: A backup on a full disk cannot expire anything

**Status:** open

## How it showed

An independent tester who followed up other testers' leads (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

HANG, with one ordinary fault, in 3 runs of 3. `docs/operating/backup.md` says "The agent recovers by itself". Under `--keep 2s`, 0 KiB stayed free for 40 s, and for 100 s in a probe. The script needs `unshare -rm`.
By reading, `expire_before` in `crates/backup/src/reader.rs` must write `oldest` before it deletes. Keep a reserve in a folder, and release it for that write.

## Test

`testing/known-bugs/leads/19_full_backup_cannot_expire.py` is expected to fail.
