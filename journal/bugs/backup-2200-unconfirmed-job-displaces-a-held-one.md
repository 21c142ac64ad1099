# backup-2200: Another world's unconfirmed load displaced the one that a restored world held

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [backup-2190](backup-2190-unconfirmed-release-doubles-a-load.md), which caused it. A load into one world was interrupted, and a load of the same file into another was killed at its release.
The first world was restored, and running its load again made 30 rows of 20, which breaks O11.

## Cause

The command took up the other world's job before it had asked whether this world holds an older one.

## Fix

It takes up an unconfirmed job only if the world holds none of the jobs in the record.

The fix of [backup-2201](backup-2201-second-restore-doubles-a-load.md) has since replaced this rule.

## Test

`a_job_that_a_restored_world_holds_comes_before_another_worlds_unconfirmed_one`, in `crates/zonedb/tests/cluster/loading.rs`, fails without the fix. The tester's case now makes 20 rows on real processes.

## Cost

None.

## Review

The fix is the one that the tester suggested. An independent tester confirmed its case, and found [backup-2342](backup-2342-unrelated-world-finishes-the-job.md).
