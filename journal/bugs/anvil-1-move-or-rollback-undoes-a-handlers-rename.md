# anvil-1: A move or a rollback undoes a handler's rename, and its timers become dead letters

**Status:** fixed

**Class:** lost data

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** `upkeep` was renamed to `rent` by exporting both. After a move or a rollback a repeating timer went back to `upkeep`, and it died when that name was retired.

**Cause:** Timers take the name that a world has met last. A new world meets both at once, and a rollback brings the old one back. Retiring a name then broke whatever had it.

**Fix:** The order no longer matters. A publish that leaves out one of a handler's names records it as an alias, which runs the same handler and which nothing new takes. An export writes the present name.

**Cost:** The record takes cluster version 4. Before `finalize`, leaving a name out still needs `--break-handlers`, and breaks what has it.

**Test:** `a_name_that_a_renamed_handler_has_given_up_leads_to_the_present_one` in `crates/script/tests/logic/functions.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged, also with `--rollback`.
