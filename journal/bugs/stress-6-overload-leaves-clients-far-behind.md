# stress-6: A small script for edges-21

**Status:** open

## How it showed

An independent tester of gateways and edges under stress (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. It is known.
- **Takes:** an overload of one gateway thread, by 90 clients within their limits.
- **Promise:** L1, and the brief: "If a client falls too far behind ... the server cuts the stream and sends a fresh snapshot."
- **Seen** with `6_overload_leaves_clients_far_behind.py`, which takes about a minute. After 12 s of load, all 80 watchers lacked their own committed write 10 s later, in 3 of 3, and still after 40 s. No call was refused, and no reset or `Stalled` came. The control held, in 3 of 3.
- **Cause** (by reading): `Scheduler::admits_call` goes by the caller's own frames, and the callers here are prompt. `mend` resets a stream only when its past is gone, however much more its backlog costs than a snapshot.
  The watchers have many filtered views, like the marshals of `three_armies.toml`. The script has no hand-overs.
- **Fix:** reset a stream whose backlog would take the gateway much longer than its snapshots, and allow that in S6.

## Test

`testing/known-bugs/stress/6_overload_leaves_clients_far_behind.py` is expected to fail.
