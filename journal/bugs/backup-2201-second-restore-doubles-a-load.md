# backup-2201: A load that failed at its release makes its rows twice in a second restored world

**Status:** open

## How it showed

An independent tester found it on real processes, while attacking the fix of [backup-2190](backup-2190-unconfirmed-release-doubles-a-load.md). That case's load was finished in one restored world. In a second world from the same backup, running it again made 40 rows of 20, which breaks O11.

## Cause

Once a job has finished in any world, the command takes a further load of that file for a deliberate one, unless the world holds the job.

## Fix

None has been tried. The command could take up such a job in every world that has not finished it itself. A world that is restored from one that has would then need to be told apart.

## Test

`a_second_restored_world_takes_up_such_a_load_after_the_first_has_finished_it`, in `crates/zonedb/tests/cluster/loading.rs`, is expected to fail.

## Cost

None.
