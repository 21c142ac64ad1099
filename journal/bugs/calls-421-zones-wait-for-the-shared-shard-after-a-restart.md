# calls-421: After a restart of all nodes, every zone waits for the shared shard

**Status:** fixed

## How it showed

This was part of the exception W4 to L3. In a game with shared tables, all nodes were restarted, but for two of the shared shard's three. No zone ran any call, whether or not it read a shared table.
The rest of W4 is [calls-420](calls-420-early-message-waits-for-a-stopped-home.md), and the wait of a new connection for its player's shard in a game with hooks.

## Cause

A node keeps its copy of the shared tables only in memory, and a zone may not run on an older version than it has used (D2).

## Fix

Once a node has lacked a recent enough copy for 3 s, its zones go on without one. A run that reads a shared table takes no effect, and waits for the copy:

- A call or a connection is declined, and its gateway asks again.
- A message, a request or a reply is parked, and a timer or `onDisconnect` is put off.
- A tick pauses at that row, so it does not lose its period. A start hook holds up its zone, as it must run first.

Such a zone takes over the sender's version with each row or message, which keeps D3.

Taking the tables from a surviving replica of the shared shard was rejected, because that replica may be days behind. Storing each node's copy would add a sync to every change of a shared table.

## Test

In `crates/node/tests/node/stopped_zones.rs`: `a_zone_runs_after_a_restart_of_all_nodes_while_the_shared_shard_stays_stopped`, which failed before, and `a_row_leaves_a_zone_that_has_used_the_shared_tables_while_no_node_has_a_copy`.
`crates/shard/tests/shard/unserved.rs` has each kind of run.

With the wait set to nothing, 500 new seeds of `--focus shared` passed, and runs waited in 18 of them. On nine real nodes, a new player was served 3.1 s after the restart.

## Cost

Envelopes between nodes carry the version's timestamp too.
If the zone is full of waiting messages, further ones that read a shared table are sent back or become dead letters, as other waiting messages do.

## Review

An independent review read every caller of `Transaction::run`, every read of a shared table and the versions that envelopes carry. It found [calls-590](calls-590-ordered-message-sent-back-without-a-copy.md), which is fixed.
200 seeds of the new `--focus stale-copies` then passed. They hold back the nodes' copies for up to 6 s, and runs waited in 26 of them.
