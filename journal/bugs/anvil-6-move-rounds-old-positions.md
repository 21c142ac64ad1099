# anvil-6: A move shifts the rows that have stood still since their position got a precision

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** Buildings at (9.6, 99.6) and (10.4, 100.4) both stood at (10, 100) in the moved world.

**Cause:** A load wrote each row as a new one, and a new row's position is rounded.

**Fix:** `AroundLoad::MakeExact` names the rows that come from an export, and those are not rounded, in the world or in a room. Rounding the others in the command would have needed no new message, but it changes the zones and digests of the jobs that release 0.5 has begun, and repeats the rules of rounding.

**Cost:** A message of cluster version 4. A newly founded world has that version, but an upgraded one rounds exported rows until it is finalized. The command keeps the ids of the exported rows whose table has a precision.

**Test:** `a_precision_rounds_a_new_row_and_no_exported_one` in `crates/zonedb/tests/cluster/backup/moving.rs`. Each test named here was seen to fail without the fix. The finder's script holds unchanged.
