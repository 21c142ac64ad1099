# backup-2371: A load that was interrupted again in a restored world made its rows twice after a second restore

**Status:** fixed

## How it showed

It was suspected from the code, and a test with a real backup confirmed it. A load failed at its end, and was interrupted again in a restored world. In a second world from the same backup, running it again made 2 rows of 1, which breaks O11.

## Cause

The command looked only at the newest line of each job in `FILE.resume`. The interrupted run's line hid the `loaded` line before it, and no zone held the job any more.

## Fix

The fix of [backup-2201](backup-2201-second-restore-doubles-a-load.md) covers it. Whether a world takes a job up no longer depends on the word `loaded`.

## Test

`a_load_that_is_interrupted_again_in_a_restored_world_goes_on_after_a_second_restore`, in `crates/zonedb/tests/cluster/backup/games.rs`, fails without the fix.

## Cost

None of its own.

## Review

An independent tester attacked the rule that these fixes share on real processes, and every row count was exact. The trials had 3,300 loads into one world, 60 loads with kills, 35 restored moments, and a publish before a rerun. The earlier scripts held, but the case of backup-2371 was not run. The one changed test was judged as strict.
