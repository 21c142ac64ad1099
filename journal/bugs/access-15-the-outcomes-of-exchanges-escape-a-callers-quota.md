# access-15: The outcomes of exchanges escape a caller's quota (the journal's suspicion is confirmed)

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

One guest, in one session, made 17,000 to 18,000 calls in a minute that were answered with 16 KB, and settled none. The zone's checkpoint then took 257 to 280 MiB, against under 1 MiB when the call returns the text itself. It grows for ten minutes at least.
This breaks "one caller leaves at most 4 MiB of outcomes unsettled on one row" (`docs/game-api.md`).
`outcome_bytes` in `crates/shard/src/sessions.rs` counts a call that asked as 128 bytes. When a session drops an old outcome, `Books::exchanges` keeps its answer until `prune_exchanges`, which drops about 1,100 a second.
Drop an exchange together with its entry in the session, and count its answer towards the caller.

## Fix

No fix has been tried yet.

## Test

[`access/exchange_outcomes_fill_memory.py`](../../known-bugs/access/exchange_outcomes_fill_memory.py), which is expected to fail.
