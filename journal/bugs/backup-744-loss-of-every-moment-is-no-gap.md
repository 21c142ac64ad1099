# backup-744: No gap was reported when the store lost every moment

**Status:** fixed

## How it showed

An independent tester of the operator's tools found it on real processes. A snapshot of the only base was deleted. The agent started over, and `zonedb status` showed a current backup without gaps (B2).

## Cause

A gap for lost objects began at the newest moment that could still be restored, and there was none.

## Fix

The gap then begins at about the oldest moment that the backup had. The agent reckons that from the time that the backup covered and from its earlier gaps, which the first fix left out. Gaps that are no longer listed make it too late, and an earlier loss makes it too early.
An agent also tells the next one in its process what it had stored, so an emptied store gives a gap too.

The agent inspected only what new moments rest on, so it missed a loss of older objects, and one that was followed by new snapshots within the minute. Listing every object each minute was rejected, since a week has 600,000 segments.
It now lists those of one older base each minute, from the newest to the oldest, and records the moments that lack any as a gap. A week of hourly bases takes about three hours.

That still missed damage, a game that no base ends with, a loss before the 16 listed gaps, a whole timeline, and a store that was emptied while no agent ran.
One rule now covers them: a moment that has been stored counts only while all that it needs reads back ([the design](../gaps.md)). The search reads what it used to list, and the world keeps a receipt for each timeline.

## Test

`the_loss_of_every_moment_becomes_a_gap` and `the_gap_of_a_total_loss_begins_at_the_oldest_moment_although_there_were_earlier_gaps`, in `crates/backup/tests/moments`. For older objects there are `a_loss_is_noticed_although_new_snapshots_have_been_stored_since` and `the_gaps_for_lost_objects_hold_just_the_moments_that_cannot_be_restored_and_are_counted_once`.
The simulator fails if the agent would find a loss in a sound store. `losses.rs` has the tests of the last fix, and `backup::mishaps::a_store_that_was_emptied_while_nothing_ran_has_a_gap_and_a_new_one_has_none_before_it` runs on real processes.

## Cost

Each minute the agent reads up to about 20 segments more, to find the next base, and reads that base's objects, in each timeline. In S3 a process reads each unchanged object once. It also fetches the directory's commands each minute, and adds one for each timeline. A loss that is too old for the list of gaps is counted again by each new agent.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held.

An independent tester removed a base, and separately emptied the store, after an earlier gap. Both new gaps began at the oldest moment.

An independent tester of the search for older losses found [backup-1221](backup-1221-loss-before-a-start-over-is-no-gap.md), [backup-1222](backup-1222-gap-for-a-lost-game-ends-early.md) and [backup-1281](backup-1281-search-reads-every-missing-segment.md).
It read the tests that the fix changed, and found each at least as strict as before.
