# replication-211: A restart of a node let a restore that had been overtaken go on

**Status:** fixed

## How it showed

A second restore overtook a first, and a node then restarted. The first could found a cluster whose states the second had erased, or erase those that the second was about to use.
Shards would then wait for ever, as in [backup-15](backup-15-two-restores-at-once.md). An independent review found it by reading.

## Cause

A node keeps claims only in memory, and took any piece of a state, or an order to found, for a claim.

## Fix

Only a claim counts as one. A node that has restarted tells a restore so, and the restore claims every node again, which fails if it has been overtaken on any.
The node that founds the cluster is claimed last. So before a restore can erase another's state, that node has begun to refuse the other.

## Test

`a_restart_does_not_let_an_overtaken_restore_found_a_cluster` and `a_restart_does_not_let_an_overtaken_restore_erase_the_states_of_the_later_one` in `crates/node/tests/node/restoring.rs`.
The older tests there, and the simulator, now claim a node before they send to it, as the command does.

## Cost

A restore takes two more round trips to each node. If every node restarts while two restores run, the earlier one may win.

## Review

An independent review started two restores within 80 ms of each other on real nodes, and killed and restarted one to three of the nodes meanwhile. In nine runs of 12 exactly one restore succeeded. In three both failed and said why, and a third then succeeded. None hung, and every world had all its rows.
