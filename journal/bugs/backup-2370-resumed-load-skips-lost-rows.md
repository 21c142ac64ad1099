# backup-2370: A load that had failed at its end did not make the rows that its world had lost since

**Status:** fixed

## How it showed

It was suspected from the code, and a run on real processes confirmed it. A load failed after its last row. Two of three nodes were then started from older copies of their folders, and `zonedb stop-waiting --accept-data-loss` gave up the third.
Running the load again printed "Loaded 20 rows" and exited with 0, but the world had none of them, which breaks O11.

## Cause

Since the fix of [backup-2140](backup-2140-missed-release-swallows-a-later-load.md), a run that found a `loaded` line of its own world sent no rows, because zones might have forgotten the job's parts.

## Fix

Zones no longer forget them ([backup-2191](backup-2191-released-parts-are-forgotten.md)), so every run sends all the parts. A zone that has lost parts makes them again.
If the loss caught a loaded row on its way between zones, that row can still be lost or doubled, like any other moving row in an accepted loss.

## Test

`a_load_that_failed_at_its_end_makes_the_rows_that_its_world_has_lost_since`, in `crates/zonedb/tests/cluster/loading.rs`, fails without the fix. The case now makes 20 rows on real processes.

## Cost

None of its own.

## Review

An independent tester attacked the rule that these fixes share on real processes, and every row count was exact. The trials had 3,300 loads into one world, 60 loads with kills, 35 restored moments, and a publish before a rerun. The earlier scripts held, but the case of backup-2371 was not run. The one changed test was judged as strict.
