# backup-1222: The gap for a lost game ended too early

**Status:** fixed

## How it showed

An independent tester of the fix for [backup-744](backup-744-loss-of-every-moment-is-no-gap.md) found it on real processes. The store lost the previous game. The moments from the last snapshots before the publish to the publish could not be restored, and were in no gap (B2).

## Cause

The gap ended at the first moment of the next base, whether or not that could be restored.

## Fix

It ends at the first later moment for which the store lists all that it needs.

## Test

`the_gap_for_a_lost_game_lasts_until_the_next_was_published`, in `crates/backup/tests/moments`.

## Cost

A look that finds a lost game makes one more search of the segments.

## Review

An independent tester reran the first case and its own runs of backups under faults, and found nothing more.
