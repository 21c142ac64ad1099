# replication-1045: One cut link between two zones' writers strands every row that crosses

**Status:** fixed

## How it showed

An independent tester found it on six real nodes. The link was cut between two nodes that each wrote a zone, and of which neither followed the other. A player walked from one zone to the other, and all its later calls were refused until the link was back. `zonedb status --check` passed throughout.

## Cause

Envelopes went only from writer to writer. Both shards went on committing, so neither got another writer.

## Fix

The first fix sent envelopes through a follower of their destination. It left out a writer that reached none of that shard's replicas, updates of rows near a border, and `zonedb status`.
It also let a detour outlive its cut ([replication-1401](replication-1401-a-detour-outlives-its-cut.md)).

Now [every message between two servers goes through any node that reaches both](../grey-failures.md#cut-links). Reports name such links, and the zones that a writer has no way to, so `zonedb status --check` fails.

## Test

`messages_go_round_a_cut_link_between_two_writers` and `messages_go_round_cut_links_to_every_replica_of_their_destination`, in `crates/node/tests/node/stopped_zones.rs`.

## Cost

While a link is cut, its messages take one more hop.
