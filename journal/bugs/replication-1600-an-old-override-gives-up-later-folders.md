# replication-1600: An override from an earlier outage gives up former folders in a later one

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fixes of replication-1046 and replication-1480. One of three nodes restarted while the others were out of reach, and the operator ran `zonedb stop-waiting --accept-data-loss` for both, to no effect.
That node was then away while the others woke and committed 20 calls. Later both were replaced by empty nodes. The shard went on without those calls, and with no new order, although their former folders were intact.
Release 0.2 never waited for former folders, so it loses those calls too.

## Cause

A replica kept the ids of the nodes that an order had named until it next had a leader. It handed that order on to any later processes with those ids.

## Fix

An order now lapses for a node as soon as the replica learns of a later process with that id. A replica that waits for former folders sends the incarnations that it knows, so the one that passes an order on cannot miss such a process.

An order also gives up only those folders that are awaited when it comes. One that ends a wait for an answer gives up none. Orders still add up, as [replication-1480](replication-1480-one-override-undoes-another.md) requires.

## Test

Three tests in `crates/node/tests/node/fencing.rs` failed before the fix. `an_override_of_an_earlier_outage_gives_up_no_folder_in_a_later_one` is the tester's case. The others are `an_override_lapses_for_a_node_that_is_replaced_again` and `an_override_lapses_for_a_node_that_starts_again`.

## Cost

If a node that was named starts again before the shard has gone on, the operator must name it again. `zonedb status` still reports the wait. The message about awaited folders carries about 25 bytes more for each node of the cluster.

## Review

An independent tester ran the first case, which failed before the fix and held after it. The same review's scripts, 125 random rounds under load, upgrades and restores lost nothing and never waited without end ([replication-1046](replication-1046-replacing-two-machines-at-once.md#review) has the details).
