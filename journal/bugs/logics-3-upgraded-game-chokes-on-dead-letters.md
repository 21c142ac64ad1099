# logics-3: After the upgrade, a game that ran well chokes on dead letters

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** HANG. **Takes:** plain use: an upgrade, with no publish and no `finalize`, of a game whose tick asks a request that often rejects and has no `.returned()`.
- **Promise:** UP1, and the rule of UP3 and upgrades-5 that a published game runs as before. The new dead letters are in game-api, but not in the changelog.
- **Seen:** `3_upgraded_game_chokes_on_dead_letters.py`. Thousands of hits a second become none, until an operator clears the dead letters.
- **Cause:** `take_reply` (`crates/shard/src/messaging/exchanges.rs`, 0319e5b1) buries even a deliberate `ctx.reject`, also for a stored game. At 64 MiB `DeadLetterCounts::admit` refuses every such `ctx.ask`.
- **Siblings:** single timers that often throw (`run_timer`), after which `ctx.setTimer` fails.
- **Last release:** holds. This is a regression.

## Test

`testing/known-bugs/logics/3_upgraded_game_chokes_on_dead_letters.py` is expected to fail.
