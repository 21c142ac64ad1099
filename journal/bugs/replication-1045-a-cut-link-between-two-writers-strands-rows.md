# replication-1045: One cut link between two zones' writers strands every row that crosses

**Status:** partly fixed

## How it showed

An independent tester found it on six real nodes. The link was cut between two nodes that each wrote a zone, and of which neither followed the other. A player walked from one zone to the other, and all its later calls were refused until the link was back. `zonedb status --check` passed throughout.

## Cause

Envelopes went only from writer to writer. Both shards went on committing, so neither got another writer.

## Fix

A courier that gets no answer already asks the destination's other replicas, which name their writer. Once they have named the same one for 500 ms, the node sends its envelopes for that writer's node through the replica that named it. Answers come back the same way. The direct link is tried again after 30 s, and another replica takes over if that one dies.

The queues' numbers make each envelope take effect once and in order, whichever way it comes. A relayed item names the process that made it, so a superseded one is still ignored.

Updates of the rows near a border are not relayed, so the two zones do not see over their border while the link is cut, which T3 allows. `zonedb status` still does not show such a link.

**What remains.** A writer that can reach none of the destination's replicas has nobody to send through. With `--replicas 1`, one cut link is enough for that. Rows and messages then wait for the link, and `zonedb status --check` passes unless some shard has replicas on both sides. The writer knows which destinations it has not reached for 3 s, so its report could carry them. That has not been built.

## Test

`messages_go_round_a_cut_link_between_two_writers`, in `crates/node/tests/node/stopped_zones.rs`, cuts the link both ways and each way alone, and then kills each relay in turn. `messages_go_round_cut_links_to_every_replica_of_their_destination` is expected to fail, and shows what remains.

## Cost

Nodes have a new item. While a link is cut, crossings take one more hop each way, and wait for about a second every 30 s.

## Review

An independent tester reran the first case on real processes, and it held. About 73,000 moves with ordered messages across cut links lost, doubled and reordered nothing.
The tester also found that a detour outlived its cut. That is [replication-1401](replication-1401-a-detour-outlives-its-cut.md), which is fixed.
