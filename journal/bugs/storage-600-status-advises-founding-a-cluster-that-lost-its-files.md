# storage-600: When every node has lost its files, `zonedb status` advises founding a cluster

**Status:** fixed

## How it showed

While the runbook for "Every replica of a shard has lost its files" was followed on three nodes, `zonedb status` said that the nodes "belong to no cluster yet: found one with `zonedb found`".
`zonedb found` then refused, because the nodes do belong to one, and advised starting the other nodes or emptying the folder. Neither message says to put the files back or to restore a backup.
Nothing is lost, and the runbook works. But an operator who empties the folders also deletes whatever the nodes have set aside in `corrupt/`.

## Cause

`Error::NotFounded` in `crates/operator/src/error.rs` was given both for new nodes and for nodes that have lost the directory's files, although the latter know from `identity.toml` that they had joined a cluster.

## Fix

A node whose folder names a cluster, and which has no map, says so when it is asked to introduce itself. A command that finds no map asks each node, and passes that on.
The message, which `zonedb found` and `zonedb restore` give too, says to start the other nodes, to put the files back or to restore a backup, and names the runbook.

## Test

`nodes_that_have_all_lost_their_logs_say_so_and_cannot_be_founded_again`, in `crates/zonedb/tests/cluster/lost_files.rs`.

## Cost

None.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held.
