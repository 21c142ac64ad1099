# loom-3: A move pays a renamed daily tick twice

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester of publishes (a model).

**How it showed:** The old world had removed `pay` that day, and the moved world had the same text as `wage`. So it was if `wage` came only with the publish that ended the move.

**Cause:** A load compared ticks only by name, and only with those that the old game still had. A tick that only the new game lacked was never recorded as retired.

**Fix:** `spent.ndjson` lists every tick with its checksum, and those that the new game lacks are recorded, so later publishes know them. A load in a move refuses a tick that has the text of an earlier one under a new name, unless `--new-ticks` names it.

**Cost:** That flag, for a tick that is really new.

**Test:** `a_move_knows_a_tick_by_its_text_and_needs_the_list_of_what_is_spent` in `crates/zonedb/tests/cluster/backup/moving.rs`, whose first refusal was seen to fail without the fix. The finder's script holds unchanged, also with `--late`.
