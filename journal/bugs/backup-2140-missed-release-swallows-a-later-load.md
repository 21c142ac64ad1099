# backup-2140: After a zone has missed the end of a load, a restored world skips a deliberate load of that file

**Status:** fixed

## How it showed

An independent tester stopped a zone after it had its rows, and kept it away for the 60 s in which the load tries to release its job. The load exited with 0.
In a world that was restored from a later moment, a second load of the file printed "Loaded 20 rows", exited with 0 and made none. A changed file was refused.

## Cause

The command ignored a failed release, so the zone held the job for good. Since the fix of [backup-1962](backup-1962-restore-into-a-finished-load.md), which caused this bug, a restored world takes a held job for an unfinished load.

## Fix

A load has not finished until every zone has released its job. After its last row, the command puts the word `loaded` before its line in `FILE.resume`. It then releases the job, and only then prints "Loaded" and marks the line `finished`.
If the release fails, the command fails and asks to be run again. A run that finds a `loaded` line of its world sends no rows, because a zone that has released the job may have forgotten its parts. It only releases the job in every zone.
The same holds for a command that is killed during the release. So no load that has reported success leaves a held job behind.

The fixes of [backup-2191](backup-2191-released-parts-are-forgotten.md) and [backup-2201](backup-2201-second-restore-doubles-a-load.md) have since replaced the release with a receipt. A load still fails if a zone misses that, and the limit in the last paragraph of the cost has gone.

## Test

`a_load_is_unfinished_until_every_zone_has_its_receipt`, in `crates/zonedb/tests/cluster/loading.rs`, kills the node between the last row and the release. Without the fix, the load exits with 0 and its job stays held.
On real processes, the load in the tester's case now exits with 1. Once it has been run again, a load in the restored world makes its 20 rows.

## Cost

A load whose zone is away for 60 s at its end now fails, though all its rows are there. The run that ends it needs every zone to answer. Each load writes `FILE.resume` once more, and earlier releases do not understand a `loaded` line.

Run the command again before you load other files. Zones that have released the job remember its parts only through a limited number of other loads, and a world that is restored to a moment after those, with the load still unfinished, would make their rows again.

## Review

An independent tester ran 1,464 loads into three worlds at once, with 662 kills, and every row was made exactly once. It found [backup-2190](backup-2190-unconfirmed-release-doubles-a-load.md), which this fix caused.
