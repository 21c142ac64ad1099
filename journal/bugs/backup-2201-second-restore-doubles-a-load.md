# backup-2201: A load that failed at its release makes its rows twice in a second restored world

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [backup-2190](backup-2190-unconfirmed-release-doubles-a-load.md). That case's load was finished in one restored world. In a second world from the same backup, running it again made 40 rows of 20, which breaks O11.

## Cause

Once a job has finished in any world, the command takes a further load of that file for a deliberate one, unless the world holds the job.

## Fix

Zones hold the job of a file for good ([backup-2191](backup-2191-released-parts-are-forgotten.md)). After its last row, each run leaves a receipt, which is a new random number, in every zone that it gave rows.
Once it has reported success, it writes that number and the count of those zones in its `finished` line in `FILE.resume`.

One rule then replaces those of backup-2140, backup-2190 and backup-2200. A world takes up any job that it holds, unless a run of that job has finished in this very world, or the world has every copy of a finished run's receipt.
A world has the receipt only if it descends from the end of that run. So it makes no difference what has happened to the job in other worlds.

A zone stores a receipt as a held job without parts, so the requests and the log's records are unchanged.

## Test

`a_second_restored_world_takes_up_such_a_load_after_the_first_has_finished_it`, in `crates/zonedb/tests/cluster/loading.rs`, fails without the fix.
So does `a_load_that_failed_at_its_end_is_over_only_in_worlds_that_descend_from_a_run_that_finished_it`, in `crates/zonedb/tests/cluster/backup/games.rs`, which restores three worlds from a real backup.

On real processes, the testers' cases for this bug, backup-2190 and backup-2200 each make 20 rows. Two random trials ran 88 loads, most of them killed or made to fail at their end, across 36 restores from one another's backups.
After every load that succeeded, the world had exactly the expected rows. The same trial found 20 rows too many on the earlier code.

## Cost

A `finished` line is about 35 bytes longer. A load into a restored world asks every zone twice about each inherited job of that file, and no longer once.
[backup-2202](backup-2202-killed-load-swallows-the-next.md) remains: a command that is killed between printing "Loaded" and writing its line counts as unfinished.

## Review

An independent tester attacked the rule that these fixes share on real processes, and every row count was exact. The trials had 3,300 loads into one world, 60 loads with kills, 35 restored moments, and a publish before a rerun. The earlier scripts held, but the case of backup-2371 was not run. The one changed test was judged as strict.
