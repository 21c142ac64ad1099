# season-2: A renamed start hook runs again in every zone

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester (a model) who ran a game through a season of publishes and repairs.

**How it showed:** After the export of an `onZoneStart` was renamed, 4 bosses became 8.

**Cause:** The rule against renamed ticks left out start hooks.

**Fix:** One rule covers ticks, start hooks and migrations, and `--new-ticks` names a hook that is really new. See [The identity of functions](../identity-of-functions.md).

**Cost:** Replacing one start hook by another takes a flag.

**Test:** `a_function_that_may_be_a_renamed_one_must_be_named` in `crates/script/tests/logic/functions.rs`. The seeded edits of `crates/zonedb/tests/cluster/backup/edits.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
