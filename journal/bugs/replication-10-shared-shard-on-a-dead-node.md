# replication-10: The shared shard could be placed on a node that had just died, and was then never repaired

**Status:** fixed

## How it showed

A node died just before the first publish with a shared table. The new shard was placed on it and was never founded, so the publish and `status --check` failed from then on.

## Cause

Founding needs every founder, and the planner repairs only groups that have a writer.

## Fix

Once a founder is lost, and a majority of the replicas say that they have never taken part, the planner places the shard afresh. The new replicas have new ids, so the former ones are retired.
A publish waits for a writer among the new ones. With one replica there is no majority to ask, and the shard waits for its node, as any shard of such a world does.

## Test

`a_shared_shard_that_was_placed_on_a_dead_node_is_placed_afresh` in `crates/node/tests/node/repair.rs`.

## Cost

None. The shard is placed afresh only after `--repair-after`, so the first publish may fail and have to be run again.

## Review

An independent review found no way for one fault to have a founded shard placed afresh. That matters, because the shard holds a range of keys even without shared tables. It also found
[replication-210](replication-210-wiped-replica-of-a-restored-shared-shard.md). With one or two replicas the shard still waits for its node. No promise is broken by that: such a shard has no majority without the node, and the planner
could not tell it from one that holds something.
