# backups-5: Setting the agent's clock back forks the backup at an earlier restart

**Status:** open

## How it showed

An independent tester of backups (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** one ordinary fault, at any time within `--keep` of a restart of all nodes. **Script:** `5_corrected_clock_forks_the_backup.py`, which needs `faketime`.
- **Promise:** "Timelines that continue each other read as one backup, so a restart needs nothing from you" (`docs/operating/backup.md`). Its exception is a clock that "went back across a restart". Here the clock is steady across the restart, and the backup verifies afterwards.
- **Seen:** 45 s after a restart, the agent goes on with a clock that is 35 s earlier. `export --from` then fails with "the backup's history forks", and advises deleting timelines. The two periods that the error lists do not overlap. It showed in 4 of 4 runs, and in none of 4 controls. The control restarts the agent with the same clock.
- **Cause:** `Timeline::all` (`crates/backup/src/location.rs`) takes a timeline's beginning to be its last moment's time less `covered`. Each step back of the clock moves that estimate earlier for good.
- **Elsewhere (from reading):** `restore`, `verify` and the retention open the location in the same way. The estimate also errs the other way, because gaps are not `covered`. A copy of an idle world whose agent pauses seems to have begun later than it did, so it can come to count as the restart of a world that has since stopped, and expire its moments. `docs/guarantees.md` says that this ends once the world stores "a moment over 10 s after the copy's first".
- **Fix:** Store the time of a timeline's first moment, in its lineage or its catalog, and compare that.

## Test

`testing/known-bugs/backups/5_corrected_clock_forks_the_backup.py` is expected to fail.
