# season-13: A moved world forgets a migration, so an earlier source runs it again

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester (a model) who ran a game through a season of publishes and repairs.

**How it showed:** A finished migration was deleted and the world was moved. Publishing the previous source then turned 500 gold into 50,000. A deleted start hook ran again in the same way.

**Cause:** `--ignore-migrations` only passed over a name, and nothing recorded it in the new world. An export did not list start hooks at all.

**Fix:** An export writes `spent.ndjson`, with its start hooks and with the migrations and ticks that its game no longer exports. In a move, `load` and `share` record those in the game, along with any migration that the operator ignores. See [The identity of functions](../identity-of-functions.md).

**Cost:** The first load of such a move publishes one more version. An export of release 0.5 has no such file, so its deleted start hooks are not carried.

**Test:** The seeded edits of `crates/zonedb/tests/cluster/backup/edits.rs`, which move each world twice. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
