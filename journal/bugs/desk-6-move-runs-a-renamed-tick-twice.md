# desk-6: A move to a game whose tick has another name pays that period twice

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** The new world called the daily tick `dailyWage`, and the hero had two wages after one day.

**Cause:** A load passed over the ticks that the game lacked, and let an unlisted tick run at once.

**Fix:** In a move, a load is refused if the game lacks a tick that has run and has one that has not, unless `--new-ticks` names it. A zone also records the last period of a listed tick that its game lacks, so a later game that has it waits.

**Cost:** Each file of such a move needs the flag.

**Test:** `a_move_that_is_corrected_on_the_way_repeats_no_tick_and_sees_nobody_off_early` in `crates/zonedb/tests/cluster/backup/phases.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
