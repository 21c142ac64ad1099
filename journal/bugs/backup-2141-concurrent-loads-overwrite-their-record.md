# backup-2141: Loads of one file into several worlds at once overwrite each other's lines in `FILE.resume`

**Status:** fixed

## How it showed

An independent tester ran 900 loads of one file, into three worlds at a time, with no faults. 35 of them said that they continued an unfinished load, exited with 0 and made nothing.
Another 7 failed with "cannot update". The bug is older than the fix of [backup-1962](backup-1962-restore-into-a-finished-load.md).

## Cause

Each load read, changed and wrote `FILE.resume` with no lock, and through one temporary name. A stale write brought back the line of a finished job as unfinished. It could also drop the line of an unfinished job.

## Fix

Every change locks `FILE.resume`, reads it again, and replaces it before it unlocks. A load that gets the lock of a file which has been replaced meanwhile tries again.
The lock is never held while the load waits for a server. A load now marks only the line of its own job as finished, and not every line of its world.

## Test

`a_load_and_one_into_another_world_keep_both_their_lines`, in `crates/zonedb/tests/cluster/loading.rs`, holds the lock as the other load would. Without the fix, the load's line is lost.
With the fix, each of the tester's 900 loads makes its row.

## Cost

The folder must support file locks. Otherwise a new load warns that it cannot be resumed, and a resumed one fails. A load that is suspended while it holds the lock holds up the other loads of that file.

Loads of one file into the *same* world must still take turns: a command cannot tell a running load from an interrupted one, and goes on with it.

## Review

An independent tester reran the case, in which all 900 loads now made their rows, and ran 1,464 more with 662 kills. Every row was made exactly once.
