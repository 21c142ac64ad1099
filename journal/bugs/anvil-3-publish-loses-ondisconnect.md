# anvil-3: A publish that has lost `onDisconnect` is accepted, and those who leave never get the hook

**Status:** partly fixed

**Class:** lost data

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** A publish lacked the line that exported the hook's file. A player left and came back, and the hooks were `connect connect`.

**Cause:** A publish guarded handlers and follow-ups, but not this hook. A load dropped its `online` marks in the same way.

**Fix:** A publish that removes the hook, or moves it to another table, must name it with `--break-handlers`. A paused or moving world without the hook refuses online players unless the load has `--ignore-online`, and an export marks only those who are owed the hook.

**What is left:** An operator who gives that flag, and later brings the hook back, still gets `onConnect` twice in a row for those who left meanwhile. C10 has no such exception. [`anvil/3_removed_hook_breaks_the_alternation.py`](../../testing/known-bugs/anvil/3_removed_hook_breaks_the_alternation.py) is expected to fail.

**Why it stays:** [Rechecks](../rechecks.md) do not help, since the player has gone. No rule can keep the alternation across such a game: a player who leaves and returns under it is owed `onConnect`, and there is no `onDisconnect` to run before that. An owed hook could be kept for those who stay away, but it would hold a lease for each of them for ever in a game that never brings the hook back.

**Cost:** Those two flags. An export by release 0.5 of a game that has only `onConnect` needs the second. The audit's editions, in which the hooks come and go, now name the hook.

**Test:** `a_table_loses_its_disconnect_hook_only_if_the_publish_names_that` in `crates/script/tests/logic/functions.rs`, and the corrected move of `crates/zonedb/tests/cluster/backup/phases.rs`. The first was seen to fail without the fix. The finder's script failed before, and holds unchanged.
