# backup-2340: A world that was restored to the middle of a load could hold no job, and made its rows twice

**Status:** fixed

## How it showed

An independent tester found it on real processes, by delaying what the backup agent sends to one of four nodes by 200 ms. A moment had 15 of the 20 rows of a load that had finished normally.
In a world that was restored there, running the load again made 35 rows, which breaks O11.

## Cause

A moment is a causal cut, and no log records that the release of a job follows its parts in other zones. So a moment could have the release in some zones, and nothing of the job in the rest. No zone held the job, and the command began a new one.

## Fix

Zones hold the job for good ([backup-2191](backup-2191-released-parts-are-forgotten.md)), and it is over only if all the zones that it gave rows have its receipt ([backup-2201](backup-2201-second-restore-doubles-a-load.md)). Each zone gets the receipt after its own last part, so this holds in any cut.

## Test

`a_restored_world_takes_up_a_finished_load_whose_receipt_one_zone_lacks`, in `crates/zonedb/tests/cluster/loading.rs`, fails if one zone's receipt is taken to be enough.
In the tester's case, 7 moments were in the middle of a load, and running it again completed each of them exactly.

## Cost

A moment that has all the rows of a load, and only some of its receipts, counts as its middle. The next load of that file there says that it is continuing, and makes no rows.

## Review

An independent tester attacked the rule that these fixes share on real processes, and every row count was exact. The trials had 3,300 loads into one world, 60 loads with kills, 35 restored moments, and a publish before a rerun. The earlier scripts held, but the case of backup-2371 was not run. The one changed test was judged as strict.
