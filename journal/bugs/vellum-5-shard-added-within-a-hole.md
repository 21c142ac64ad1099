# vellum-5: A shard that was added within a hole ended all partial moments

**Status:** fixed
**Class:** lost data

## How it showed

An independent tester of backups (a model) published a first shared table while no agent ran, let the nodes trim, and lost a zone. No later play could be restored.

## Cause

Holes were looked for only in the shards of the base and of the logs. The new shard was idle, and so in neither.

## Fix

The replay gains all the point's shards before its last holes are crossed.

## Test

`a_shard_that_was_added_within_a_hole_goes_on_from_its_snapshot`, in `crates/backup/tests/moments/outages.rs`, was seen to fail without the fix. The finder's script holds on real processes.

## Cost

None.
