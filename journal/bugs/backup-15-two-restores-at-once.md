# backup-15: Two restores at once never ended, or founded a cluster whose shards had no state

**Status:** fixed

## How it showed

Two restores that began together still ran after 60 s. One that was overtaken just before it founded the cluster did so all the same, and every shard waited for ever.
The same happened when all of a shard's nodes restarted at that moment.

## Cause

Each restore made a node drop what the other had staged, and sent its own again. Founding did not check that anything was staged, and a restart forgot what was.

## Fix

The later restore wins, so a killed one needs no timeout. A restore claims every node, twice over, before it sends anything, and a node refuses a restore that has been overtaken.
The founding node checks that the restore still has it, and that its states are stored. A node keeps those states through a restart, by a mark in its log
(`crates/node/src/node/staging.rs`). Two restores that begin at the same instant may both fail, and the nodes can then be used again.

## Test

`what_a_restore_has_staged_outlasts_a_power_cut` and `a_restore_that_was_overtaken_neither_takes_the_nodes_back_nor_founds_a_cluster` in `crates/node/tests/node/restoring.rs`.

## Cost

There are two new orders, and the log of a node that has not yet joined a cluster may hold the marks. A restore takes a few more round trips and syncs.

## Review

An independent review restarted nodes between two restores, and found [replication-211](replication-211-restart-revives-an-overtaken-restore.md).
