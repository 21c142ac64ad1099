# tools-8: A surviving old node took over the new nodes of a restore

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) lost two disks of three, and started new nodes at those addresses and a third, as the runbook says. The restore was refused, because a node was "of a cluster already".

## Cause

A node without a map took one from any peer that dialled it with the secret.

## Fix

An empty node takes a map from one of its seeds. It takes one from another node only if that map has it in use and lists all its other seeds, which may be down. So a node whose only seed is itself still heals after a lost disk, and one at a drained node's address is left alone.

New nodes that all stand at addresses which the old cluster has in use look just like its nodes with lost disks. They join it, and the runbook says so.

## Test

`an_empty_node_joins_only_a_cluster_that_its_seeds_belong_to`, in `crates/zonedb/tests/cluster/starting.rs`.

## Cost

An emptied node waits if none of its other seeds runs and one is not on the map as it is spelled. Its log says to list a running node.
