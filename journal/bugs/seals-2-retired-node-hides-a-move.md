# seals-2: One retired node let a copy at other addresses delete the world's whole backup

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) drained one of a world's four nodes, copied the other three to new addresses, and backed the copy up to the world's location. The world's timeline, kept for 7 days and a minute old, was deleted once the copy's `--keep` was shortened, or if release 0.3 had written it. With equal retentions, its last moments went too.

## Cause

A timeline's lineage listed every node on the map, where a drained one stays for good. Both lineages had its address, so the copy counted as a restart in place, and the fix of [stores-2](stores-2-refused-writes-let-a-copy-expire-the-world.md) did not apply.

## Fix

Listing only the nodes with replicas left a copy that goes on without one of those, as after `zonedb stop-waiting`. So the maps are no longer compared. An agent deletes only from timelines that have run on [its own world's data folders](../timelines.md#whose-timeline-it-is), and only a running node names a folder.

## Test

`a_node_without_replicas_does_not_put_a_copy_at_the_worlds_addresses`, in `crates/backup/tests/moments/retention.rs`. The rig's map now lists its node's replicas, which it had left out. `an_absent_node_with_replicas_does_not_put_a_copy_at_the_worlds_addresses` is beside it.

## Cost

See [backup-11](backup-11-copy-takes-the-backup.md#an-agent-deletes-only-from-its-own-timeline).
