# calls-421: After a restart of all nodes, every zone waits for the shared shard

**Status:** open

## How it showed

This is part of the exception W4 to L3. In a game with shared tables, all nodes were restarted, but for two of the shared shard's three. No zone ran any call, whether or not it read a shared table.
The rest of W4 is [calls-420](calls-420-early-message-waits-for-a-stopped-home.md), and the wait of a new connection for its player's shard in a game with hooks.

## Cause

A node keeps its copy of the shared tables only in memory, and a zone may not run on an older version than it has used (D2).

## Fix

None has been tried. Each node would have to store its copy, and sync it before a zone commits a transaction that has used it.

## Test

`a_zone_runs_after_a_restart_of_all_nodes_while_the_shared_shard_stays_stopped`, in `crates/node/tests/node/stopped_zones.rs`, which is expected to fail.

## Cost

None.
