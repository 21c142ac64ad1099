# replication-16 = backup-23: `status --check` passed while a node's disk had hung

**Status:** fixed

## How it showed

A follower had synced nothing for 15 s, counted as whole and was never repaired. The restart of the other follower then stopped the shard.

## Cause

A disk whose writes never returned was reported as slow, and a slow disk passes the check and keeps its replicas.

## Fix

A disk with a write that has waited for 5 s is reported as `DISK HUNG`. It fails the check, and its replicas are rebuilt elsewhere after `--repair-after`, as those of a full disk are.

## Test

`a_node_whose_disk_has_hung_says_so_and_its_replicas_are_rebuilt` in `crates/node/tests/node/bad_disks.rs`, and `a_hung_disk_fails_the_check` in `crates/zonedb/tests/cluster/status_check.rs`.

## Cost

`zonedb status` has a new state for nodes.

## Review

An independent review reran the first case on real processes, and it held. It tried no variant.
