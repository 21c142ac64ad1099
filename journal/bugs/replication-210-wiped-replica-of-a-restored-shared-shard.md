# replication-210: A wiped replica of a restored world's shared shard came back without the restored state

**Status:** fixed

## How it showed

A world without shared tables was restored, and one node then lost its disk. Its replica of the shared shard counted as whole, but it had no range of keys and counted from 0.
As the writer it would have minted keys that the original world also mints ([backup-10](backup-10-keys-minted-twice.md)). An independent review found it by reading.

## Cause

The shared shard may be founded for as long as the game has no shared table, and each founder makes entry 1 for itself. In a restored shard, entry 1 stands for the restored state.
The wiped replica made its own, which matched the writer's, so it was never sent a snapshot. The fix of backup-10 exposed this, by giving every restored world a shared shard with a state.
The zones of a restored world that had no game were open to it too.

## Fix

A founder makes entry 1 only if no witness knows that it has committed. Otherwise it gets that entry, or a snapshot, from a leader.

If every copy of such a shard is lost before the game has a shared table, it is still founded again, empty. A restore is the remedy, as for any shard that has lost all its copies.

## Test

`a_wiped_replica_of_a_restored_shared_shard_gets_the_restored_state` in `crates/node/tests/node/restoring.rs`.

## Cost

None.

## Review

An independent review wiped all three nodes of a restored world in turn, once with the others running and once with all three killed each time. It then published the first shared table. The original world and the two restored ones minted keys from three different ranges.
