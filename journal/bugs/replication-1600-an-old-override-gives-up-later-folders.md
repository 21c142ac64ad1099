# replication-1600: An override from an earlier outage gives up former folders in a later one

**Status:** open

## How it showed

An independent tester found it on real processes, while attacking the fixes of replication-1046 and replication-1480. One of three nodes restarted while the others were out of reach, and the operator ran `zonedb stop-waiting --accept-data-loss` for both, to no effect.
That node was then away while the others woke and committed 20 calls. Later both were replaced by empty nodes. The shard went on without those calls, and with no new order, although their former folders were intact.
Release 0.2 never waited for former folders, so it loses those calls too.

## Cause

A replica keeps the ids of the nodes that an order has named until it next has a leader. It hands that order on to any later processes with those ids.

## Fix

None has been tried yet. An order could be tied to each node's incarnation, and lapse when a later process takes the node over. Or orders that end a wait for an answer could be kept apart from those that give up a folder.

## Test

`an_override_of_an_earlier_outage_gives_up_no_folder_in_a_later_one`, in `crates/node/tests/node/fencing.rs`, is expected to fail. Without its order, the shard waits.

## Cost

None.
