# x-history-lost: A zone that has lost transactions stops until the world is restored

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. A gateway or backup agent that finds lost transactions exits, and the zone stops until the whole world is restored. This replaced the repairs of backup-241 and backup-2421.

The promises concerned: L1; documented.

## Why it stays

It follows only from a loss that the fault model lists. A zone whose neighbour sends a message under a number that it has used before has the same input in these histories:

- The neighbour has lost only the transaction that sent the earlier message.
- It has also lost one that sent a row to a third zone, so that row now exists twice, and both copies can be spent.

Going on would spread the damage in the second. A restore sees all shards, and so can mend them together.

## Test

`a_zone_goes_on_without_a_restore_after_its_neighbour_has_lost_transactions`, in `crates/shard/tests/shard/reconciliation.rs`, is expected to fail. The other tests there demand the stop.
