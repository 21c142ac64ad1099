# backup-1962: A load that has finished cannot be resumed in a world that is restored to its middle

**Status:** fixed

## How it showed

An independent tester suspected it from the code, and a run on real processes confirmed it. A load of 1,001 rows finished, and the world was then restored to a moment that had 1,000 of them.
The same command then printed "Loaded 1001 rows", and the world had 2,001. Rows without keys are doubled, and rows with keys make the load fail.
It takes a site that is lost within the backup's age of a load's end, which is a second or two, or a restore whose `--at` is during a load.

## Cause

The restored shards still hold the load's job, and know how far it had come. But the job's id was only in `FILE.resume`, which the command deleted when it had finished. So the second run was a new job.

## Fix

The command keeps the line of a finished job in `FILE.resume`, with the word `finished` before it. The search of [backup-9](backup-9-resumed-load-doubles-rows.md) then finds it:
a world that still holds the job goes on with it. A job that has finished in the same world is never taken up, so loading a file twice still makes its rows without keys twice. No server has changed.

As with an interrupted load, this needs `FILE.resume`. If that file is lost with the site, or an earlier release deleted it, the load begins anew.
The shards could instead keep the hash of a held job's rows, and be asked for a job by that hash. That was not built, because it needs a new request and record, and a new way to say that a file is to be loaded anew.

## Test

`a_world_that_is_restored_to_the_middle_of_a_finished_load_goes_on_with_it`, in `crates/zonedb/tests/cluster/backup/games.rs`, finds 2,001 rows without the fix. It replaces the script that was expected to fail.
`a_finished_load_is_not_taken_up_by_the_same_world_or_by_one_that_never_had_it`, in `loading.rs`, checks that deliberate loads still make their rows.

## Cost

`FILE.resume` stays until the operator deletes it, and grows by about 140 bytes with each load. A later load of that path into another world asks every zone once for each job in it, so it needs every zone to answer.

An independent tester found these further costs:

- Loading each file of `out/*` a second time trips on the `.resume` files, which that pattern now matches. Use `out/*.jsonl`.
- Another user's `FILE.resume` blocks a load if it is unreadable.
- In a folder with the sticky bit, such as `/tmp`, a second user's load of the file cannot be resumed.
- 1,000 recorded loads into other worlds add 2.8 s to a load.

The fix caused [backup-2140](backup-2140-missed-release-swallows-a-later-load.md): a restored world took a load whose job had not been released for unfinished, though it had reported success.

## Review

An independent tester made eight restores into a finished load of 90,000 rows. All of them resumed exactly, and none did on the old code.
The tester also checked that the change to `testing/audit/record/loads.py` is as strict as before, and found backup-2140 and [backup-2141](backup-2141-concurrent-loads-overwrite-their-record.md).
