# trails-6: While clocks are disputed, a load takes rows whose room is missing

**Status:** fixed

**Class:** lost data

**Found by:** An independent tester who followed up earlier leads (a model).

**How it showed:** In a game that was not paused, 50 chests without a house were loaded, and were deleted once the clocks agreed.

**Cause:** A disputed clock set the same flag as a pause, and the check of rooms read that flag.

**Fix:** A zone always says which rooms are missing, and the command decides by the world's phase.

**Cost:** The `load` of release 0.5 is refused such rows in a pause by this release's zones.

**Test:** `a_zone_says_which_rooms_are_missing_whatever_its_clock` in `crates/shard/tests/shard/rooms.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
