# replication-1480: Giving up two former folders one at a time locks the operator out of the override

**Status:** fixed

## How it showed

An independent tester of the fix for [replication-1046](replication-1046-replacing-two-machines-at-once.md) found it on real processes. That fix caused it. A shard waited for the former folders of nodes A and B. `zonedb stop-waiting A` and then `zonedb stop-waiting B` each said that groups had stopped waiting, but none had. From then on `zonedb stop-waiting A B` was refused, because "node B answers". No data was lost.

## Cause

Each order replaced the nodes that a replica had been told not to wait for, so the second undid the first. A replica also left such nodes out of its report, and an operator may name a live node only while a report says that its folder is awaited.

## Fix

Orders add up until the replica has a leader or restarts. A replica reports every replaced node until all of them are given up, so the command that `zonedb status` suggests is accepted. A group that still awaits a folder is not counted as having stopped waiting.

## Test

`an_operator_can_give_up_the_former_folders_one_at_a_time`, in `crates/node/tests/node/fencing.rs`, failed before the fix.

## Cost

A later order no longer withdraws an earlier one, which was never documented. Restarting the nodes of all the shard's replicas does.

## Review

An independent tester reran the first case, which holds, and found [replication-1600](replication-1600-an-old-override-gives-up-later-folders.md), which this fix widens from one order to several.
