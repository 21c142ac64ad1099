# loom-2: A publish that loses `onConnect` is accepted, and `onDisconnect` then runs twice in a row

**Status:** fixed

**Class:** wrong answer

**Found by:** an independent tester of publishes (a model).

**How it showed:** A bad publish lacked `onConnect`, a player connected, and the good source came back. The hooks were `connect disconnect disconnect`.

**Cause:** A publish guarded only `onDisconnect`.

**Fix:** A publish is refused if a table loses its `onConnect` and keeps an `onDisconnect`. No flag waives that, since it would need another exception in C10, and an empty hook does the same job. `zonedb dev` only warns.

A table that has only `onDisconnect` gains an `onConnect` only if `--break-handlers` names that, since it does not run for those who are online. To run it for them would need a new stored form of leases, and would come in the midst of their play, as in [wicket-1](wicket-1-thrown-connect-loses-disconnect.md). An operator who cannot do without it publishes while nobody is online.

**Cost:** Such a game has to keep an empty `onConnect`, and the other needs that flag once.

**Test:** `a_table_that_keeps_its_disconnect_hook_keeps_its_connect_hook` in `crates/script/tests/logic/functions.rs`. It was seen to fail without the fix. The finder's script holds unchanged.
