# tally-1: A node asked itself for the shared tables

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of the promises (a model) restarted all nodes of a game with a shared table. For about 3 s, `zonedb status --check` said that the link between a node and itself was cut. Release 0.5 does so too.

## Cause

A node that lacks the version of the shared tables which an envelope names asks the envelope's sender for it. That may be the node itself. The network drops such a request, and each one also put off the node's asking of others by 50 ms.

## Fix

A node only notes a version of which it has told itself, and its next tick asks another node.

## Test

`a_node_asks_another_for_the_shared_tables_and_never_itself` in `crates/node/tests/node/stopped_zones.rs`. It fails without the fix, and the tester's script now holds.
