# ops-10: One disk that was lost as a restored world began stopped that world

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) emptied one node just as a restore founded its world. Every shard was stopped 45 s later, and the status said that the other nodes had restarted. Release 0.3 went on.

## Cause

A restored replica's first start counted as a restart, and [no restarted disk vouches for itself](../no-disk-vouches.md) beside an empty one.

## Fix

A process that took the restore's pieces has run since before the world existed, so its disk can lack no commit. Its replicas count like those of an adopted folder.

Sparing every replica whose log is at its first entry would have been wrong, since a disk can go back to that.

## Test

`a_restored_world_begins_although_one_disk_is_lost_as_it_is_founded`, in `crates/node/tests/node/restoring.rs`.

## Cost

None. If another node restarts at that time too, the shards wait for `zonedb stop-waiting`, as in any world.
