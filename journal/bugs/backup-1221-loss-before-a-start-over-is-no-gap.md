# backup-1221: No gap was reported for lost objects from before the agent started over

**Status:** fixed

## How it showed

An independent tester of the fix for [backup-744](backup-744-loss-of-every-moment-is-no-gap.md) found it on real processes. The agent was away until the logs were trimmed, and started over. The store then lost all the earlier objects, and 12 of 13 lost moments were in no gap (B2).
When the first objects were left, two overlapping gaps were listed.

## Cause

With no moment before it, a loss counted as listed if a gap held its last moment, and the gap of the outage began there. In an idle world the first segment of the new base has a moment, so no segment was left that named a lost one.

## Fix

A loss counts as listed only if a gap holds all of it. Its start is reckoned from a stored segment, which never changes, so that each look finds the same start. The new gap replaces those that it overlaps, and the count of gaps rises by one.

The agent also lists the segments between the last moment that it finds and the next base. No later moment needs those, so it had not missed them.

## Test

`the_loss_of_what_was_stored_before_the_agent_started_over_widens_the_gap_of_that_outage`, in `crates/backup/tests/moments`.

## Cost

None.

## Review

An independent tester reran the first case and its own runs of backups under faults, and found nothing more.
