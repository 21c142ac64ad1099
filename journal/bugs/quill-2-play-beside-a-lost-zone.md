# quill-2: Play after a restart could not be restored if a zone had lost all its replicas

**Status:** fixed
**Class:** lost data

## How it showed

An independent tester of the operator's tools (a model) killed all of a zone's machines, and restarted the rest. The status said that the other shards' play was stored. A restore was refused as a fork, and neither timeline gave more than 5 of 25 calls.

## Cause

No log answered for the lost shard at the start, so the new timeline could not be shown to follow the earlier one, on which its partial moments rest.

## Fix

Until a timeline has a whole moment, a shard of which it has stored nothing cannot contradict the earlier one, and is left out of the comparison. The agent still looks for the proof, which is needed once the shard is back. See [the one rule for partial moments](../partial-moments.md#one-rule).

## Test

`a_zone_that_has_lost_every_replica_does_not_fork_the_backup`, in `crates/backup/tests/moments/outages.rs`, was seen to fail without the fix. The finder's script holds on real processes.

## Cost

A copy's agent forks the backup only with its first segment that has a log of a shard which is behind, about two seconds later than before.
