# backup-1280: An agent that waited for a replica served no age, and told `zonedb status` nothing

**Status:** fixed

## How it showed

An independent tester of the fix for [backup-11](backup-11-copy-takes-the-backup.md) noticed it, and a test on real processes confirmed it. One stopped shard can keep a starting agent waiting.
`zonedb status` then said that the agent was not heard from, or that there was no backup. If the nodes had restarted too, no process served `zonedb_backup_age_seconds`.

## Cause

Only a running agent reported, and the comparison of the logs comes before that.

## Fix

While it waits, the process serves the age of the newest stored moment, and sends the nodes that age and the reason. If the store grows meanwhile it stands by, and leaves the reporting to the agent that is writing.

## Test

`an_agent_that_waits_for_a_replica_serves_the_age_and_tells_the_status_why`, on real processes.

## Cost

While it waits, it reads the last segment up to twice a second.
