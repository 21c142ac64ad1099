# queries-16: A snapshot lacks a row that its client's call has sent to another zone

**Status:** partly fixed

## How it showed

A player built a sign in the next zone, waited for the answer and subscribed to the area around it. In 18 to 20 of 20 snapshots the sign was missing.

## Cause

The row was still in transit, and the snapshot did not read the zone that it had left.

## Fix

A snapshot's frame also reads the zones that have answered its client (`stream/sources.rs`), until one such frame has seen all their rows arrive. After a reconnect those are the zones in the hello's `answered`, up to the connection's limit on followed rows.

If such a zone has been stopped for 1 s, the snapshot goes without it and may lack the row. We tried to wait for it. That closes this case, but keeps every client that the zone has answered from all new snapshots, and `a_stopped_zone_that_has_answered_a_client_does_not_keep_it_from_snapshots_of_others` fails (L3).

No gateway can keep both promises. A client that reconnects brings only the shard and position of its answer. Those are the same whether the call sent a row or not, and until the row arrives only the stopped zone knows which. S5 requires a wait in one case, and L3 forbids it in the other.
A fix needs answers that name where their rows went, which is a new client protocol, or answers that wait for their rows to arrive.

## Test

In `crates/gateway/tests/gateway/resuming.rs`: `a_snapshot_has_a_row_that_its_clients_call_has_sent_on_its_way`.
The rest is shown by `no_snapshot_lacks_a_row_that_its_clients_call_has_sent_from_a_zone_that_then_stopped` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

The first snapshot after an answer from a zone outside the frontier needs a mirror of that zone, with no rows. If the zone has stopped, that snapshot is about 1.5 s late.

## Review

An independent review read `stream/sources.rs`, and confirmed the remaining case. The same test passes if the zone does not stop.
A second review agrees with the proof for gateways alone. It does not rule out answers that wait for their rows, which [calls-440](calls-440-snapshot-lacks-row-that-request-sent.md) now does for exchanges. It also found [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md), which needs no stopped zone.
