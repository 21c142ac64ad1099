# k-backup-stalls: One zone without a writer stops the moments of the whole backup

**Status:** open
**Class:** lost data

## How it showed

A reviewer of the documents and the code (a model) listed it. A restore then lacks every zone's play since, against B2. Only 600 moments are filled in once the zone is back. It takes two failed machines with three replicas.

## Cause

A moment needs a position of every shard. The other logs are still copied.

## A fix to try

Let a restore take the other logs' ends with that zone's last position, and mend as after lost history.

## Test

[`k/backup_stalls.py`](../../testing/known-bugs/k/backup_stalls.py) is expected to fail.
