# backup-2342: A load into an unrelated world made an unfinished load double its rows after a restore

**Status:** fixed

## How it showed

An independent tester found it on real processes. A load into the live world was killed at its release, and the file was then loaded into an unrelated world. The live world was restored, and running the load again made 40 rows of 20, which breaks O11.

## Cause

The unrelated world took up the live world's job, and marked it as finished. That hid it from every other world, as in [backup-2201](backup-2201-second-restore-doubles-a-load.md).

## Fix

The fix of [backup-2201](backup-2201-second-restore-doubles-a-load.md) covers it. A world takes up only a job that it holds, and a run that finished elsewhere does not end the job here.

## Test

`a_second_restored_world_takes_up_such_a_load_after_the_first_has_finished_it`, in `crates/zonedb/tests/cluster/loading.rs`, sets up the record that this case left, and fails without the fix. The tester's case now makes 20 rows on real processes.

## Cost

None of its own.

## Review

An independent tester attacked the rule that these fixes share on real processes, and every row count was exact. The trials had 3,300 loads into one world, 60 loads with kills, 35 restored moments, and a publish before a rerun. The earlier scripts held, but the case of backup-2371 was not run. The one changed test was judged as strict.
