# storage-600: When every node has lost its files, `zonedb status` advises founding a cluster

**Status:** open

## How it showed

While the runbook for "Every replica of a shard has lost its files" was followed on three nodes, `zonedb status` said that the nodes "belong to no cluster yet: found one with `zonedb found`".
`zonedb found` then refused, because the nodes do belong to one, and advised starting the other nodes or emptying the folder. Neither message says to put the files back or to restore a backup.
Nothing is lost, and the runbook works. But an operator who empties the folders also deletes whatever the nodes have set aside in `corrupt/`.

## Cause

`Error::NotFounded` in `crates/operator/src/error.rs` is given both for new nodes and for nodes that have lost the directory's files, although the latter know from `identity.toml` that they had joined a cluster.

## Fix

None has been tried. A node could say that it has joined a cluster and has no map, and the command could then point to the runbook.

## Test

`known-bugs/extra/status_advises_founding.py`, which is expected to fail.

## Cost

None.
