# queries-16: A snapshot lacks a row that its client's call has sent to another zone

**Status:** fixed

## How it showed

A player built a sign in the next zone, waited for the answer and subscribed to the area around it. In 18 to 20 of 20 snapshots the sign was missing.

## Cause

The row was still in transit, and the snapshot did not read the zone that it had left.

## Fix

A snapshot's frame also reads the zones in which its client's calls may have sent rows (`stream/sources.rs`), until one such frame has seen all their rows arrive.
A writer's reply says if its transaction sent none. After a reconnect the zones are those in the hello's `answered` (see also [queries-823](queries-823-snapshot-reads-only-256-answering-zones.md)).

The snapshot waits for such a zone if it has stopped, and the client is told that it is stalled. The first fix went without the zone after 1 s, and the snapshot could then lack the row.
No gateway can avoid both. A client that reconnects brings only the shard and position of its answer. Those are the same whether the call sent a row or not, and until the row arrives only the stopped zone knows which.
So S5 now comes first. Only a reset, for which the client has not asked, still goes without the zone.

To make answers wait for their rows would spare the snapshots. We did not, because every step over a border would be answered a round trip later, and one into a stopped zone not at all.

## Test

`a_snapshot_has_a_row_that_its_clients_call_has_sent_on_its_way` in `crates/gateway/tests/gateway/resuming.rs`, and `no_snapshot_lacks_a_row_that_its_clients_call_has_sent_from_a_zone_that_then_stopped` in `own_writes.rs` beside it.
The wait is bounded by `a_stopped_zone_that_has_answered_a_client_does_not_keep_it_from_snapshots_of_others`, for a call that sent nothing, and by `a_reset_does_not_wait_for_a_stopped_zone_that_has_answered_its_client`.

## Cost

Availability. A client gets no new snapshot while a zone is stopped in which one of its calls may have sent rows. After a reconnect or a move between gateways, that is any zone that has ever answered it,
until a snapshot on that connection has read the zone. Its calls and its other subscriptions go on. Answers that told the client whether they sent rows would narrow this, but need a new client protocol.
That wait breaks L3, and is open as [queries-880](queries-880-snapshot-waits-for-a-zone-that-sent-nothing.md). The fix also caused queries-840, queries-841 and queries-843, which are fixed.

The first snapshot after such an answer from a zone outside the frontier needs a mirror of that zone, with no rows. A reply grows by 1 byte.

## Review

These reviews are of the first fix. An independent review read `stream/sources.rs`, and confirmed the case of the stopped zone.
A second review agrees with the proof for gateways alone. It does not rule out answers that wait for their rows, which [calls-440](calls-440-snapshot-lacks-row-that-request-sent.md) now does for exchanges. It also found [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md), which needs no stopped zone.
