# stress-9: A client that keeps subscribing gets no snapshot until it stops

**Status:** open

## How it showed

An independent tester of gateways and edges under stress (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** HANG, of that client's new subscriptions. It is the mistake of queries-1302 in another place.
- **Takes:** slow disks, at 60 ms a sync, and 20 subscriptions by key a second, where `docs/limits.md` allows 100.
- **Promise:** PR3, `docs/protocol.md`, on `Subscribe`: "The answer is a frame with a *fresh* section for that id, or `SubscriptionFailed`." No document bounds the wait.
- **Seen** with `9_steady_subscribing_starves_every_snapshot.py`: none of about 157 subscriptions got a snapshot in 8 s, and no `Stalled` came, in 4 of 4. At one every 400 ms, on the same disks, all did, in 3 of 3.
  With ordinary disks, 60 a second all got theirs, in one run.
- **Cause:** `Stream::has_snapshots_ready` (`crates/views/src/stream/mod.rs`) needs every search of every starting query to have ended. Each new subscription begins a search before the last has ended, so that is never true.
- **Elsewhere** (by reading): `Stream::start` also repeats the search for a row that an earlier subscription has found. A reset waits for the same condition, and all of the client's results with it. So does a new subscription behind one whose search waits for a stopped zone (L3).
- **Fix:** decide for each query whether its own searches have ended, and make the snapshots of those that have.

## Test

`testing/known-bugs/stress/9_steady_subscribing_starves_every_snapshot.py` is expected to fail.
