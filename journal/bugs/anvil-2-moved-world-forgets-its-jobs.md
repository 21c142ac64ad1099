# anvil-2: A moved world forgets its jobs, so a finished load makes all its rows again

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** A deployment ran `zonedb load chest.csv` at each release. After a move, 10 chests became 20.

**Cause:** An export had none of the zones' records of jobs.

**Fix:** `spent.ndjson` lists each named job that has made rows, and those that its world has taken over itself. The new world holds a record for each, and refuses a load under such a name, which covers a job that was unfinished too. The records have ids of their own, since the files of a move may have the same names, as they do in a second move.

**Cost:** The load fails with advice, where the old world said that there was nothing to do. A job's digests depend on the grid, and no record says that it has finished, so the new world can tell neither whether the file is the same nor whether all its rows came along. Each named load asks one zone one more question. An export by release 0.5 lists no jobs.

**Test:** `a_finished_load_creates_nothing_after_one_move_or_two` in `crates/zonedb/tests/cluster/backup/moving.rs`. Each test named here was seen to fail without the fix. The finder's script holds unchanged.
