# backups-10: A followed log lacked a shared shard that was added later

**Status:** fixed

## How it showed

An independent tester of backups (a model) published and filled a game's first shared table while `zonedb log --picture --follow` ran. The command said nothing of it.

## Cause

It listed the shards once.

## Fix

If no shards were named, it looks at the map once a second, and reads a new shard from its first transaction.

## Test

`loading::a_followed_log_has_a_shared_shard_that_is_added_meanwhile`.

## Cost

None.
