# loom-2: A publish that loses `onConnect` is accepted, and `onDisconnect` then runs twice in a row

**Status:** partly fixed

**Class:** wrong answer

**Found by:** an independent tester of publishes (a model).

**How it showed:** A bad publish lacked `onConnect`, a player connected, and the good source came back. The hooks were `connect disconnect disconnect`.

**Cause:** A publish guarded only `onDisconnect`.

**Fix:** A publish is refused if a table loses its `onConnect` and keeps an `onDisconnect`. No flag waives that, since it would need another exception in C10, and an empty hook does the same job. `zonedb dev` only warns. A game that has only ever had `onDisconnect` may still gain `onConnect`, which does not run for those who are online.

**What is left:** [Rechecks](../rechecks.md) could run the new hook, but a lease records only that its player is online, and not whether the game then had an `onConnect`. That needs a new stored form of leases, which has not been built.

**Cost:** Such a game has to keep an empty `onConnect`.

**Test:** `a_table_that_keeps_its_disconnect_hook_keeps_its_connect_hook` in `crates/script/tests/logic/functions.rs`. It was seen to fail without the fix. The finder's script holds unchanged.
