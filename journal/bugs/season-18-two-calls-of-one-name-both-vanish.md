# season-18: Two files export calls of one name, and the game has neither

**Status:** fixed

**Class:** other broken promise

**Found by:** An independent tester (a model) who ran a game through a season of publishes and repairs.

**How it showed:** A second `buy` behind `export *` made the first one an `unknown_name`, with no warning.

**Cause:** JavaScript leaves an ambiguous name out of `export *`, and only hooks, ticks and migrations were checked for their export.

**Fix:** A publish refuses any declaration that has led to no export. A game may still use a part of a package. Stored games are not checked, so they keep running.

**Cost:** A game can no longer switch a call, handler or table off by deleting the word `export`. Seven tests did that, and now leave the declaration out. One had asserted that an unexported call is accepted.

**Test:** `a_declaration_that_the_entry_file_does_not_pass_on_is_refused_with_its_line` in `crates/script/tests/logic/unexported.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
