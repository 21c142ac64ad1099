# anvil-5: Once a repeating timer's handler has become a request, no whole export succeeds

**Status:** fixed

**Class:** other broken promise

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** The timer went on firing, and the export said to wait until it was a dead letter.

**Cause:** `Handlers::of` left requests out, although a publish may turn a handler into one and the runtime fires its timers.

**Fix:** Exports, loads and shares take the same names that the runtime fires.

**Cost:** A file may give a row a timer for a request, which a game cannot set itself.

**Test:** `a_timer_moves_after_its_handler_has_become_a_request` in `crates/zonedb/tests/cluster/backup/moving.rs`. Each test named here was seen to fail without the fix. The finder's script holds unchanged.
