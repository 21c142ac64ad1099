# backup-2191: A load that failed at its release can make rows twice after a thousand other loads and a restore

**Status:** fixed

## How it showed

The fixer of [backup-2140](backup-2140-missed-release-swallows-a-later-load.md) found it by reading, and an independent tester showed it on real processes. A load failed because one zone missed its release, and it was not run again.
After 1,030 other loads, the world was backed up and restored. Running the first load again there made 30 rows of 20, which breaks O11.

## Cause

A zone that has released a job remembers its parts only through 1,024 other loads. In its own world, the command knows that all the parts are there, and sends none. A restored world may be from any moment, so there it sends them all.

## Fix

Zones no longer release the job of a file, so they never forget its parts. Every run sends all the parts, in any world, and each zone skips those that it has.
The release had also been the sign that a load was over. A receipt is now that sign, as [backup-2201](backup-2201-second-restore-doubles-a-load.md) describes. No server has changed.

## Test

`a_restored_world_makes_no_row_twice_if_a_load_failed_at_its_release_long_ago`, in `crates/zonedb/tests/cluster/loading.rs`, fails without the fix.
On real processes, with 1,030 other loads and a restore, the case made 30 rows of 20 before the fix and makes 20 with it.

## Cost

Each load of a file leaves its job's number, its last part's number and a receipt for good in every zone that it gives rows. Each receipt also lets the zone remember one more load from a pipe.
A zone searches that list for each part that it is sent, so something that loads rows all day long should use a pipe, which leaves nothing for good.
A load that failed after its last row now sends all its rows again when it is resumed, which takes longer than the release did.
In a restored world, each load of a file asks the zones about every job of that file which the world has inherited. With 1,100 such jobs, an independent tester measured about 6 s for each load, against 0.1 s.

## Review

An independent tester attacked the rule that these fixes share on real processes, and every row count was exact. The trials had 3,300 loads into one world, 60 loads with kills, 35 restored moments, and a publish before a rerun. The earlier scripts held, but the case of backup-2371 was not run. The one changed test was judged as strict.
