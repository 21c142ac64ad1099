# desk-1: A move whose game is corrected pays a daily tick twice, and runs a resent call again

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** A second `--for-load` was refused, so the operator corrected the game with `--pause`. The hero then had two wages and two purchases.

**Cause:** `--pause` made a moving world an ordinary paused one, into which a load takes nothing over.

**Fix:** A world is moving from `--for-load` until a plain publish. Both flags keep that phase. See [The world's phase](../phases-of-a-world.md).

**Cost:** `--pause` in a move refuses a new start hook, which it would use up.

**Test:** `a_move_that_is_corrected_on_the_way_repeats_no_tick_and_sees_nobody_off_early` in `crates/zonedb/tests/cluster/backup/phases.rs`. It was not seen to fail for this bug. The finder's script failed before, and holds unchanged.
