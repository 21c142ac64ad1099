# bolts-4: A command for a copy reached live nodes that had yet to answer the copy

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) started one node of a staging copy while the live nodes were paused for 2 s. `publish --drop`, which was pointed at the copy, dropped a table of the live world.

## Cause

The fix of [seals-5](seals-5-publish-to-a-copy-drops-a-live-table.md) trusted an address until it had refused the copy's secret.

## Fix

A node whose world may be a copy vouches only for the addresses at which a handshake of its own has proved the cluster's secret. It names the others as foreign. It probes each unproved address under a random name, when its map changes, a peer connects or a command asks.

A world may be a copy if this node was adopted or any node has moved. A node that knows no other's incarnation yet assumes so too.

The first fix doubted only in adopted nodes, and later only the addresses that they had dialled. A node with an empty folder that joined the copy still vouched for a paused live node.

## Test

`fencing::a_copy_leads_no_command_to_live_nodes_that_have_yet_to_answer_it` and `a_node_that_joins_a_copy_leads_no_command_to_a_live_node`.

## Cost

In a cluster in which a node has moved or been replaced, each node makes one more handshake with every other. A command there does not dial a node that none of those it has asked has reached since their start, unless `--join` lists it.
