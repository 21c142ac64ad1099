# replication-19: A drain of a machine that was refused still drained some of its nodes

**Status:** fixed

## How it showed

With four nodes on three machines, `zonedb drain m2` failed, and one of that machine's two nodes was emptied all the same.

## Cause

The command marked its nodes one at a time. The directory also counted a lost node's machine among those that would be left.

## Fix

One order names all the nodes, and one version of the map marks them all. A lost node does not count as a place for their replicas.

## Test

`a_drain_of_several_nodes_is_judged_as_a_whole` and `a_drain_is_refused_if_only_a_lost_node_could_take_the_replicas` in `crates/directory/tests/plans/orders.rs`.

## Cost

There is a new order. A drain that only a lost node could complete is now refused.

## Review

An independent review reran the first case on real processes, and it held. It tried no variant.
