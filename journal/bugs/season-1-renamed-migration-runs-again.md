# season-1: A renamed migration runs again on every row

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester (a model) who ran a game through a season of publishes and repairs.

**How it showed:** After a finished migration's export was renamed, 5,000 gold became 500,000.

**Cause:** A table records its migrations by name, and no rule compared a new name with one that had gone.

**Fix:** A publish refuses a new migration if it removes one of the same table, or if a removed one had the same text, unless `--new-migrations` names it. That includes a migration that came with its table. See [The identity of functions](../identity-of-functions.md).

**Cost:** Deleting a finished migration and adding another in one publish takes a flag. A rename over two publishes is noticed only from cluster version 4 on, and only if the text is unchanged.

**Test:** `a_function_that_may_be_a_renamed_one_must_be_named` in `crates/script/tests/logic/functions.rs`. The seeded edits of `crates/zonedb/tests/cluster/backup/edits.rs`, and the model of `clients/typescript/test/publishes`, which now predicts this refusal. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
