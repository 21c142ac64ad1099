# season-20: A shared row comes back from an export without its timer

**Status:** fixed

**Class:** lost data

**Found by:** An independent tester (a model) who ran a game through a season of publishes and repairs.

**How it showed:** A row that was deleted by mistake was shared again, and its sale never ended.

**Cause:** `share` dropped all of a file's timers if the export was of this world or a relative.

**Fix:** A row gets its file's timers just if the command creates it, or while the world is being moved. They travel with the upload's last part, and are set before its version is made. As a second step they could be lost, since a command that is run again no longer knows which rows it has created.

**Cost:** The new request and task take cluster version 4, so before `finalize` a file that would set timers is refused.

**Test:** `a_shared_row_gets_its_exported_timers_just_when_it_is_created` in `crates/zonedb/tests/cluster/backup/phases.rs`, and `an_uploads_timers_take_effect_with_its_version_whoever_finishes_it` in `crates/shard/tests/shard/uploads.rs`. The first was seen to fail only for the opposite mistake, which is desk-7, and the second tests a new record. The finder's script failed before, and holds unchanged.
