# backup-2443: A power cut could lose the record of a load in `FILE.resume`

**Status:** fixed

## How it showed

An independent tester suspected it from reading. A test that keeps only what a process has asked the system to sync found no `FILE.resume` after a load.
After such a power cut, running an interrupted load again would have made its rows without keys twice.

## Cause

`zonedb load` synced the new file and renamed it, but did not sync its folder.

## Fix

It syncs the folder after each rename. If that fails, it prints a warning and goes on, because the next run will read the new lines in any case.
An error would be worse: after the line that says that the load has finished, it would advise running the load again, which would make its rows twice.

## Test

`the_record_of_a_load_is_in_what_the_system_was_asked_to_sync` in `crates/zonedb/tests/cluster/syncs.rs`. The warning has no test.

## Cost

Three more syncs for each load.

## Review

An independent tester read the change, and saw nothing wrong. It was not attacked on real processes.
