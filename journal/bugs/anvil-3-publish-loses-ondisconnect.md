# anvil-3: A publish that has lost `onDisconnect` is accepted, and those who leave never get the hook

**Status:** partly fixed

**Class:** lost data

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** A publish lacked the line that exported the hook's file. A player left and came back, and the hooks were `connect connect`.

**Cause:** A publish guarded handlers and follow-ups, but not this hook. A load dropped its `online` marks in the same way.

**Fix:** A publish that removes the hook, or moves it to another table, must name it with `--break-handlers`. A paused or moving world without the hook refuses online players unless the load has `--ignore-online`, and an export marks only those who are owed the hook.

**What is left:** An operator who gives that flag, and later brings the hook back, still gets `onConnect` twice in a row for those who left meanwhile. C10 has no such exception. [`anvil/3_removed_hook_breaks_the_alternation.py`](../../testing/known-bugs/anvil/3_removed_hook_breaks_the_alternation.py) is expected to fail.

**Cost:** Those two flags. An export by release 0.5 of a game that has only `onConnect` needs the second. The audit's editions, in which the hooks come and go, now name the hook.

**Test:** `a_table_loses_its_disconnect_hook_only_if_the_publish_names_that` in `crates/script/tests/logic/functions.rs`, and the corrected move of `crates/zonedb/tests/cluster/backup/phases.rs`. The first was seen to fail without the fix. The finder's script failed before, and holds unchanged.
