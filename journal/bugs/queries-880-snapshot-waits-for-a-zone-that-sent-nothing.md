# queries-880: A new subscription waits for a stopped zone that it does not read, although no row is on its way from there

**Status:** open

## How it showed

A review of the second fix of [queries-16](queries-16-snapshot-lacks-own-move.md) found it by reading. After a reconnect or a move between gateways, a client gets no new snapshot of healthy zones while a zone is stopped that has ever answered it.
On one connection, the same holds for a zone that the gateway has not mirrored since it answered an exchange, a call that was sent again, or a call that sent rows.
The client is told that it is stalled. Its calls, its resets and the subscriptions that have their snapshots go on. L3 in release 0.2 allows no such wait.

## Cause

For each zone, a hello has only the position of the last answer. That is the same whether the call sent a row or not, and until the row arrives only the stopped zone knows which. S5 requires the wait in one case, and L3 forbids it in the other.
We keep the fix of queries-16, because a wrong answer is worse than this wait.

## Fix

We have narrowed the wait in two ways. A snapshot of shared tables alone waits for no zone. A stream forgets a zone as soon as any mirror on its gateway thread shows that the rows have arrived, so a later stop of that zone holds nothing up.

We worked out two more, and built neither. To mirror every such zone at each reconnect would add load just when a gateway has failed, and would not help if the zone has already stopped.
The seal of a token could say which answers are known to have nothing in transit. But it would also have to carry the positions of [queries-840](queries-840-snapshot-shows-a-deleted-newcomer.md), so every frame would grow with the zones that a player has visited,
and it would not cover the answers since the last frame. A full fix needs answers that tell the client both, which is a new client protocol.

We then built a request by which any replica of a stopped zone says, from what it knows to be committed, that every row has arrived which the zone had sent by the client's answer. We took it out again, because it gained too little.
A follower that has kept running already serves a picture without a writer, and the snapshot reads that. On real processes, with two of a zone's three nodes killed, a client that had moved to another gateway got its snapshot at once, with the request and without it.
So the wait needs a zone with no such replica, or one whose replica lacks the answer's transaction. The request would have helped only where the last replica has restarted since the stop.

## Test

`after_a_reconnect_a_stopped_zone_in_which_a_call_sent_nothing_holds_up_no_snapshot` in `crates/gateway/tests/gateway/own_writes.rs`, which is expected to fail.
`a_snapshot_of_a_shared_table_waits_for_no_zone_that_has_answered_its_client` beside it tests the first narrowing.

## Cost

None.
