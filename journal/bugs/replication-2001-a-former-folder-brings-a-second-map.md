# replication-2001: A former folder that is put back after the directory's override brings a second map

**Status:** fixed

## How it showed

An independent tester of the fix for [replication-1482](replication-1482-a-lost-map-that-comes-late.md) found it on real processes, in 6 runs of 6. One of four nodes was down during a publish and 12 other changes of the map. The other three were replaced by empty nodes, and the override named the two of them that keep the directory. `zonedb status` then asked for the third one's former folder, for the shards. Once that was back, the nodes' maps differed, and status called a running node silent.

## Cause

The refusal left out every node whose former folder was awaited, so that the directory's folders could be given up one at a time. But a folder that only shards await does not hold the directory back, and may have the later map.

## Fix

Only the nodes whose folders the directory itself awaits are left out now. A node whose former folder a shard awaits causes the refusal, even if its replacement answers. The error says to put that folder back first. Every node that causes a refusal may be named, so the override always remains possible.

## Test

`a_former_folder_that_only_a_shard_awaits_may_have_a_later_map`, in `crates/operator/src/status.rs`, fails without the fix. On real processes, the tester's order is now refused. It works once the folder is back, and all nodes then have one map. Naming that node instead also leaves one map, without the publish.

## Cost

The directory goes on only after each former folder that a shard awaits is back or has been given up.

## Review

An independent tester attacked the fix on real processes, and found no state in which an override was impossible. The tester also ran 47 random rounds against the fixes of replication-2000, replication-2001 and replication-2002 together, and all held.
