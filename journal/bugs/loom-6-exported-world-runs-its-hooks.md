# loom-6: An exported world goes on committing what `onConnect` does

**Status:** fixed

**Class:** other broken promise

**Found by:** an independent tester of publishes (a model).

**How it showed:** After the export, a newcomer was shown a character and a prize that `onConnect` had made and that the files lacked.

**Cause:** The phase disarmed only calls.

**Fix:** A writer runs neither `onConnect` nor `onDisconnect` while its world is exported. They wait, and run if a plain publish resumes the world. Making them reject, as calls do, was ruled out because a rejected hook counts as having run.

**Cost:** A newcomer's calls to its own row wait instead of being rejected. A writer of release 0.5 still runs the hooks.

**Test:** `the_hooks_wait_for_as_long_as_the_world_is_exported` in `crates/shard/tests/shard/leases.rs`. It was seen to fail without the fix, at `onConnect`. The finder's script holds unchanged.
