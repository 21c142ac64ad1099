# core-4: A subscription is ended for a limit that its connection never exceeds

**Status:** open

## How it showed

An independent tester of the core (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. This is the last lead of `streams`, and needs no late client. **Takes:** plain use: one transaction moves keys from one `q.row()` list to another.
- **Promise:** GA15: "A client may use all of its limits".
- **Seen:** `4_subscription_fails_within_its_limits.py`. The connection follows 4,005 rows before and after, of 4,096, and the taker's subscription fails with `limit`. The move in the other direction holds.
- **Cause:** `Walk::rebind` (`crates/views/src/stream/walk/rebind.rs`) adds its new count to `findings.anchor_count`, in which later queries still stand at the frame's start.
- **Siblings:** a guest, whose limit is 256. A late client whose lists were long at different times.

## Test

`testing/known-bugs/core/4_subscription_fails_within_its_limits.py` is expected to fail.
