# backup-1962: A load that has finished cannot be resumed in a world that is restored to its middle

**Status:** open

## How it showed

An independent tester suspected it from the code, and a run on real processes confirmed it. A load of 1,001 rows finished, and the world was then restored to a moment that had 1,000 of them.
The same command then printed "Loaded 1001 rows", and the world had 2,001. Rows without keys are doubled, and rows with keys make the load fail.
It takes a site that is lost within the backup's age of a load's end, which is a second or two, or a restore whose `--at` is during a load.

## Cause

The restored shards still hold the load's job, and know how far it had come. But the job's id was only in `FILE.resume`, which the command deletes when it has finished. So the second run is a new job.

## Fix

None has been made. Two were considered, and neither was built.

- The command could keep the line of a finished job in `FILE.resume`, where the search of [backup-9](backup-9-resumed-load-doubles-rows.md) would find it. But every loaded file would then keep such a file for good, every later load of it would need all zones to answer, and the file may be lost with the site.
- The shards could keep the hash of a held job's rows, and be asked for a job by that hash. That is the better fix. It needs a new request and record, and a new way to say that a file is to be loaded anew, which deleting `FILE.resume` does now.

To avoid the bug, restore to a time before the load began, which `zonedb commands --from LOCATION` lists, and load the file again.

## Test

[`restore_into_a_finished_load.py`](../../known-bugs/backup/restore_into_a_finished_load.py) is expected to fail. It holds if the load is still unfinished at the restore.

## Cost

None.
