# desk-2: A paused publish in a move runs `onDisconnect` while tables are missing

**Status:** fixed

**Class:** lost data

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** The hook sent a hero's gold to a guild that had yet to be loaded, and the gold became a dead letter.

**Cause:** A loaded player's lease lapsed at any later version of the game, also a paused one.

**Fix:** The lease lapses only under a later game that is in play.

**Cost:** Nothing.

**Test:** `a_move_that_is_corrected_on_the_way_repeats_no_tick_and_sees_nobody_off_early` in `crates/zonedb/tests/cluster/backup/phases.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
