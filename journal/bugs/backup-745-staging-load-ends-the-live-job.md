# backup-745: A load into a staging copy made an interrupted load into the live world double its rows

**Status:** fixed

## How it showed

An independent tester of the operator's tools found it on real processes. A load was interrupted, the same file was loaded into a staging copy, and the first load was run again. The live world then had 53,000 rows from a file of 40,000.

## Cause

The lines of `FILE.resume` went by the cluster's id, which a copy shares. The staging load took up the live world's line, and deleted it at its end.

## Fix

They go by the history that clients are told, which is a copy's own since [backup-550](backup-550-token-of-an-earlier-staging-copy.md). A copy that an earlier release first started is not marked as one, so refresh it.

## Test

`a_load_into_a_staging_world_does_not_take_up_an_unfinished_load_into_the_live_one`, in `crates/zonedb/tests/cluster/fencing.rs`.

With the fix taken out, the test failed because the staging load said that it was continuing an unfinished load.

## Cost

None.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held.
