# seals-2: One retired node let a copy at other addresses delete the world's whole backup

**Status:** partly fixed

## How it showed

An independent tester of the fixes (a model) drained one of a world's four nodes, copied the other three to new addresses, and backed the copy up to the world's location. The world's timeline, kept for 7 days and a minute old, was deleted once the copy's `--keep` was shortened, or if release 0.3 had written it. With equal retentions, its last moments went too.

## Cause

A timeline's lineage listed every node on the map, where a drained one stays for good. Both lineages had its address, so the copy counted as a restart in place, and the fix of [stores-2](stores-2-refused-writes-let-a-copy-expire-the-world.md) did not apply.

## Fix

A lineage lists only the nodes that have replicas. The world's may be older and list more, because it is enough that the copy's lacks the address.

It is open for a copy that goes on without a node that still has replicas, as after `zonedb stop-waiting`. The map does not show that the node is absent, and a survey does not name its node. Listing only the nodes that have answered should end that, and has not been tried.

## Test

`a_node_without_replicas_does_not_put_a_copy_at_the_worlds_addresses`, in `crates/backup/tests/moments/retention.rs`. The rig's map now lists its node's replicas, which it had left out. `an_absent_node_with_replicas_does_not_put_a_copy_at_the_worlds_addresses` shows what is open, and is expected to fail.

## Cost

A world that has retired a node and then moves as a whole keeps its last moments before the move until an operator deletes them, as other worlds do. Stored lineages are not rewritten, so a copy's timeline that began before this fix still counts as a restart in place. So does a copy that takes a retired address which the world's older lineage lists.
