# queries-16: A snapshot lacks a row that its client's call has sent to another zone

**Status:** partly fixed

## How it showed

A player built a sign in the next zone, waited for the answer and subscribed to the area around it. In 18 to 20 of 20 snapshots the sign was missing.

## Cause

The row was still in transit, and the snapshot did not read the zone that it had left.

## Fix

A snapshot's frame also reads the zones that have answered its client (`stream/sources.rs`), until one such frame has seen all their rows arrive. After a reconnect those are the zones in the hello's `answered`, up to the connection's limit on followed rows.

If such a zone has been stopped for 1 s, the snapshot goes without it and may lack the row. Only that zone knows where the row went, and to wait for it would break L3. An answer that named the row's destination would close this, but needs a new client protocol.

## Test

In `crates/gateway/tests/gateway/resuming.rs`: `a_snapshot_has_a_row_that_its_clients_call_has_sent_on_its_way`.
The rest is shown by `no_snapshot_lacks_a_row_that_its_clients_call_has_sent_from_a_zone_that_then_stopped` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

The first snapshot after an answer from a zone outside the frontier needs a mirror of that zone, with no rows. If the zone has stopped, that snapshot is about 1.5 s late.

## Review

An independent review read `stream/sources.rs`, and confirmed the remaining case. The same test passes if the zone does not stop.
