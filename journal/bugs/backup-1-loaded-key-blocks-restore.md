# backup-1: One loaded row with a large key made the whole backup impossible to restore

**Status:** fixed

## How it showed

After a load of the key 8,960,000,000,000,000, every restore was refused for lack of unused keys, while `backup verify` passed.

## Cause

A load could raise a shard's count of keys above the limit at which a restore gave up, and the restore took the greatest count for every shard.

## Fix

A restore is never refused for keys, so it has no check that `verify` lacks. Each shard is given a part of what it has left, as [backup-10](backup-10-keys-minted-twice.md) describes, and a shard that is far ahead does not take the others along.

## Test

`the_largest_key_that_can_be_loaded_hinders_no_restore_and_uses_up_the_keys_of_no_other_shard`, in `crates/backup/tests/moments`

## Cost

If one shard is over 268 million keys ahead of another, a restore of an earlier moment also rebuilds the newest one, which doubles its time and memory.

## Review

An independent review read the fix and ran the script again, which held. It tried no other case.
