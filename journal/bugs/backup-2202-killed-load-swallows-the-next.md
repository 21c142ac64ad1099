# backup-2202: A load that is killed just after it reports success swallows the next load of its file

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [backup-2190](backup-2190-unconfirmed-release-doubles-a-load.md). It killed `zonedb load` as soon as that had printed "Loaded 20 rows."
A deliberate second load of the file, in a restored world, also printed "Loaded 20 rows." and exited with 0, but made none. The same happens in the first load's own world.

## Cause

The command prints "Loaded", and then writes its `finished` line in `FILE.resume`. If it is killed in between, the load counts as unfinished, and the next run only finishes it.

## Fix

No fix is possible while one command line means both "finish that load" and "load this again". This is an argument, and no fix was built.
Reporting success, whether by printing or by exiting, is one step, and recording it is another. The next run can read the record and the world, but not what the last one reported.
So a command that is killed just before it reports leaves the same state as one that is killed just after. The next run must make no rows in the first case (O11), and all of them in the second. It is wrong in one of the two, whichever it does.
Recording first would only choose the other: a load that never reported success would make its rows twice, as in backup-2190. Doubled rows are hard to remove, whereas a load that made nothing can be run again, so the order stays.
A flag by which the operator says which is meant would be a new feature.

What has changed is that the next run now says: "This run made no rows, because an earlier run had made them all. If you meant to load them a second time, run this again once it has succeeded."
It knows that from the zones, and not from its record: each answered every part with a position from before this run's first request to that zone.

## Test

`a_load_that_was_killed_just_after_it_reported_success_is_over`, in `crates/zonedb/tests/cluster/loading.rs`, is expected to fail. `a_load_says_that_it_made_no_rows_only_if_an_earlier_run_had_made_them_all` tests the message.
On real processes, the tester's case still makes no rows. It did not say so before the change, and now does.

## Cost

None. The message goes to standard error. The exit status and the "Loaded" line, which counts the file's rows, are unchanged, so a script that reads only those cannot tell.

## Review

An independent tester judged the argument sound, and found the message right in nine runs with kills and pauses. By reading, two concurrent runs could omit it.

## How it ended

The sections above describe release 23e19fe7. The command now means only "finish this job", and a deliberate repeat takes a new `--job` ([resuming a load](../resuming-loads.md)). What a run reported no longer matters, so there is no moment at which a kill misleads the next.
The test is `a_job_makes_its_rows_once_in_each_world_whether_or_not_a_run_has_reported_success`, in `crates/zonedb/tests/cluster/loading.rs`.
