# access-17: New guests add dead letters without bound, and each is logged (the journal's suspicion is confirmed)

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

After a zone was full at 65 MiB, 100 new guests from one address took it to 409 MiB in 13 s. That stays in every replica until an operator clears it. The node logged up to 600 lines a second about them.
This breaks the limit on dead letters, and "each zone logs 20 failed calls and messages a second" (`docs/game-api.md`).
`DeadLetterCounts::forbids` in `crates/shard/src/dead_letters.rs` stops only a caller who has a dead letter there already. `bury` in `deliveries.rs`, and `run_unasked` for timers and hooks, call `Writer::log` and not `log_details`.
Beyond a second, higher limit, fail `send` for that handler whoever calls, and put those lines under the same rate.

## Fix

No fix has been tried yet.

## Test

[`access/dead_letters_unbounded.py`](../../known-bugs/access/dead_letters_unbounded.py), which is expected to fail.
