# desk-7: Sharing a moved world's file without one row fires the other rows' timers again

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** After one sale was deleted from the file, the other drew a second prize.

**Cause:** A file's timers were a job that was named by their hash, so any change to the list set them all again.

**Fix:** That job is gone. See [season-20](season-20-shared-row-comes-back-without-its-timer.md).

**Cost:** The same.

**Test:** `a_shared_row_gets_its_exported_timers_just_when_it_is_created` in `crates/zonedb/tests/cluster/backup/phases.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
