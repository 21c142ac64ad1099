# backup-17: The backup stopped for good when the cluster went back to before its shared shard

**Status:** fixed

## How it showed

The agent reported "no writer of shard 4 answers" for a shard that no longer existed.

## Cause

Its number of shards only ever rose.

## Fix

If every other shard is confirmed, and no node that answers has the last shard on its map or a replica of it, the agent drops that shard and starts over.

## Test

`the_backup_goes_on_when_the_cluster_has_gone_back_to_before_its_shared_shard`, in `crates/backup/tests/moments`

## Cost

None.

## Review

An independent review reran the first case on real processes, and it held. It tried no variant.
