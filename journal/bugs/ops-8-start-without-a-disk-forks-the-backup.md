# ops-8: A node that once started before its disk was mounted forked the backup for good

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) restarted a world of one replica, with one node on an empty folder, and then gave that node its own. Every call was there, but the backup's history counted as forked.

## Cause

The fix of [leads-6](leads-6-backup-misses-a-shard-that-went-back.md) records how far each shard reaches at a start. A shard whose disk is away looked like one that has gone back.

## Fix

The agent asks the nodes for the last stored transaction of each such shard. Once all are found, it stores the object `continues/ID`, and readers take the two timelines as one. That also ends the fork after `stop-waiting`, if the node comes back.

Recording "unknown" and passing it was rejected, since an old folder may be adopted next. Making the roll call wait for the disk was rejected, since it would stop the healthy zones.

## Test

`backup::mishaps::a_node_that_once_starts_without_its_disk_does_not_fork_the_backup`, and `a_timeline_that_began_without_a_shards_disk_follows_once_the_shard_is_seen_to_lack_nothing` in `crates/backup/tests/moments`.

## Cost

The history counts as forked while the disk is away. It stays so if no agent runs until the shard has trimmed that transaction from its log, since nothing then tells it from an old folder.
