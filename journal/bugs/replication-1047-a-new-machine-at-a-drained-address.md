# replication-1047: A new machine at a drained node's address gets no share

**Status:** fixed

## How it showed

An independent tester drained a node, and started another machine with an empty folder at its address. It got no replicas, although the runbook said that a new node is given its share. `zonedb status` showed it as `drained`.

## Cause

A node's default id comes from its address, so this was the drained node with a new disk.

## Fix

A node that joins at a drained node's address with another machine's name is no longer drained, provided that the drain has ended. A restart does not undo the operator's order, and nor does a new name while replicas are still moving away. A reinstalled machine that keeps its name stays drained, since it looks like a new disk in the drained node. The runbook says so, and names `zonedb drain --undo`.

## Test

`another_machine_at_the_address_of_a_drained_node_gets_a_share_once_the_drain_has_ended`, in `crates/directory/tests/plans/placement.rs`.

## Cost

A drained, empty node that is started again under another machine's name is back in use.

## Review

An independent tester reran the first case on real processes, and it held.
