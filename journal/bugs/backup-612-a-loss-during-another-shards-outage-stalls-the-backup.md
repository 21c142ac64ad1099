# backup-612: A shard that went back during another's outage stalled the backup

**Status:** fixed

## How it showed

One zone lost a transaction that a survey had found but the agent had not copied, while another zone had no writer. The agent stored no more moments while the first zone stayed idle, and its status named no cause.
In a random test it also stored a moment that could not be restored, so that `backup verify` failed.

## Cause

The agent started over after a loss only if the survey had confirmed every shard. Any other survey overwrote what it knew of the confirmed shards, so the loss was forgotten, and earlier moments waited for a log that no longer existed.

## Fix

The agent starts over whenever a confirmed shard has gone back, whatever the survey says of the others.

## Test

`the_backup_goes_on_when_one_zone_goes_back_while_another_has_no_writer`, in `crates/backup/tests/moments`.

## Cost

None.
