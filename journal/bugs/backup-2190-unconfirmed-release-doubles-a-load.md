# backup-2190: A load that had failed at its release made its rows twice in a restored world

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [backup-2140](backup-2140-missed-release-swallows-a-later-load.md), which caused it. A zone was paused at the end of a load, so the command failed and asked to be run again.
The zone woke and released the job, and the world was restored from a later moment. Running the command again there made 40 rows of 20, which breaks O11.

## Cause

In another world, the command took a job up only if some zone still held it. A job can have been released everywhere although the command never reported success.

## Fix

The command also takes up a job whose line says `loaded`, if it has the same rows and has finished in no world. It sends the parts under that job's id, so zones that have them skip them, and a world that never had them makes them all.

The limit that backup-2140's file gives under its cost remains, and is [backup-2191](backup-2191-released-parts-are-forgotten.md).

The fix of [backup-2201](backup-2201-second-restore-doubles-a-load.md) has since replaced this rule.

## Test

`a_restored_world_takes_up_a_load_whose_release_was_never_confirmed`, in `crates/zonedb/tests/cluster/loading.rs`, fails without the fix. The tester's case now makes 20 rows on real processes.

## Cost

A command that is killed just after it has printed "Loaded" leaves the same record as one that failed. So the next load of that file, now also in a restored world, only finishes it, and makes no rows. That is [backup-2202](backup-2202-killed-load-swallows-the-next.md).

## Review

An independent tester reran the case, which holds. It found [backup-2200](backup-2200-unconfirmed-job-displaces-a-held-one.md), which this fix caused, the cost above, and [backup-2201](backup-2201-second-restore-doubles-a-load.md), which the fix leaves.
