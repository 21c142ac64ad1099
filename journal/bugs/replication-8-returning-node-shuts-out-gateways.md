# replication-8: After the whole cluster had moved, a node that returned at its old address made other nodes ignore all gateways

**Status:** fixed

## How it showed

One node of nine was down while the rest moved. It came back where it had been and was given its share. From then on the players of three zones got no call through.

## Cause

Each node kept the absent one's address as one that the cluster had left, until it heard from that node. Those that shared no group with it never did. When the map gave it replicas, they took the move
to be unfinished, and served no gateway.

## Fix

A node that still has such addresses names them to the directory's writer with each report. The writer answers with the nodes that report to it from there. A node is given replicas only after it has
reported for 3 s, so the others have normally learnt by then. Nodes that are already in this state recover in the same way.

## Test

`every_node_learns_that_one_which_missed_the_move_is_back_where_it_was` in `crates/node/tests/node/relocating.rs`.

## Cost

There are two new messages between nodes. One is sent each second while a node that missed a move stays away.

## Review

An independent review reran the first case on real processes, and it held. It tried no variant.
