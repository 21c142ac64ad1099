# season-17: A migration that is imported and not exported is ignored

**Status:** fixed

**Class:** lost data

**Found by:** An independent tester (a model) who ran a game through a season of publishes and repairs.

**How it showed:** The entry file said `import { splitName }` where `export` was meant. The publish dropped the column that the migration was to save.

**Cause:** TypeScript removes an import whose names are unused, so the file never ran, and the check for unexported migrations saw nothing.

**Fix:** A publish loads one more copy of the game, and runs in it the game's own files that no import reaches any more. A file that cannot run there, such as a page's, is passed over. The stored program is unchanged.

**Cost:** A publish loads the game once more. A file that is imported with `import type`, or not at all, is still not seen.

**Test:** `a_declaration_that_the_entry_file_does_not_pass_on_is_refused_with_its_line` in `crates/script/tests/logic/unexported.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
