# desk-8: A game with a default export cannot be paused

**Status:** fixed

**Class:** other broken promise

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** `--pause` and `--for-load` refused a default tick, and dropped a default call without a word.

**Cause:** The pause wrapped the source in `export *` before it was compiled, and that leaves out `default`.

**Fix:** A game is compiled and checked as it is, and gets its phase afterwards. The stored entry passes a default export on. See [The world's phase](../phases-of-a-world.md).

**Cost:** Nothing.

**Test:** `any_phase_can_follow_any_other_whatever_the_game_exports_by_default` in `crates/script/tests/logic/phases.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
