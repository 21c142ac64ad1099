# walls-5: A paused load takes rows whose room is missing, and the next publish deletes them

**Status:** fixed

**Class:** lost data

**Found by:** An independent tester of rooms, ticks and timers (a model).

**How it showed:** Fifty chests were loaded in a pause, and were gone after the publish that ended it, since their houses had not come.

**Cause:** A pause turned off the load's check of rooms, and no later step made it.

**Fix:** Such a load records which tables of rooms it awaits. The publish that ends the pause reads those tables and their contents, and is refused while a row lacks its room, unless `--abandon-rooms` names the table. See [The world's phase](../phases-of-a-world.md).

**Cost:** That publish reads the tables. Ending any pause in a game with rooms needs the first zone. Rows that were stranded in the exported world need the flag too. A load that is still running while the pause ends is not guarded, and nor is one that release 0.5 made.

**Test:** `a_pause_does_not_end_while_loaded_rows_lack_their_rooms` in `crates/zonedb/tests/cluster/backup/phases.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
