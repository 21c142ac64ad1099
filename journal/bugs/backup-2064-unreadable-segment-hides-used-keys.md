# backup-2064: A restore that could not read the end of the log could mint the old world's keys

**Status:** fixed

## How it showed

An independent tester of the fix for [backup-1840](backup-1840-unreadable-object-stops-every-restore.md) suspected it from the code, and a test confirmed it. A load had taken a shard's count of keys more than 268 million ahead, and the segments since were unreadable. A restore of an earlier moment warned only of the failed reads, and was given keys that the old world had used (B1). It was not run on real processes.

## Cause

Since that fix, the search for the last catalog passed over unreadable segments. So did the search for the newest moment, which gives each shard its own count when one is far ahead.

## Fix

A restore fails if it cannot read a segment after the last intact one, as it did before that fix. If any other object was unreadable, every shard skips beyond the greatest count of any shard.

## Test

`no_unreadable_segment_makes_a_restored_world_mint_a_key_of_the_old_one`, in `crates/backup/tests/moments/unreadable.rs`, fails without the fix.

## Cost

While the last segment is unreadable, no moment can be restored until the operator deletes it, as the error says. The backup then no longer knows of the keys in it, as after any loss of its end. An export is not affected. After other failed reads, a world in which one shard is far ahead gives its other shards fewer keys.

## Review

An independent tester confirmed that the restore is refused. After the segment has been deleted, the restore needs `--at`.
