# stress-7: One transaction of small updates ends subscriptions as "too large"

**Status:** open

## How it showed

An independent tester of gateways and edges under stress (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE, and minor. The client is told.
- **Takes:** plain use at an unusual size: a guest with 30 subscriptions to 15,000 small rows, all of which one call updates.
- **Promise:** S2. `docs/limits.md` limits only "A snapshot, or the rows that enter a connection's results at once".
- **Seen** with `7_one_transaction_fails_small_subscriptions.py`: 3 of 30 subscriptions failed with `Limit`, in 3 of 3. With the same updates in two calls none did, in 3 of 3.
- **Cause:** `Draft::room` (`crates/views/src/stream/draft.rs`) also holds changes to `snapshot_bytes`, and counts each update as its prepared 40 bytes. A frame cannot end within a transaction, so `Draft::walk` drops subscriptions.
- **Fix:** give one transaction's changes the room that the limits on a run allow them. Or document this limit, and name it in the error.

## Test

`testing/known-bugs/stress/7_one_transaction_fails_small_subscriptions.py` is expected to fail.
