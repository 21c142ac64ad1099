# backup-744: No gap was reported when the store lost every moment

**Status:** partly fixed

## How it showed

An independent tester of the operator's tools found it on real processes. A snapshot of the only base was deleted. The agent started over, and `zonedb status` showed a current backup without gaps (B2).

## Cause

A gap for lost objects began at the newest moment that could still be restored, and there was none.

## Fix

The gap then begins at about the oldest moment that the backup had. The agent reckons that from the time that the backup covered and from its earlier gaps, which the first fix left out. Gaps that are no longer listed make it too late, and an earlier loss makes it too early.
An agent also tells the next one in its process what it had stored, so an emptied store gives a gap too.

**Still open:** the agent inspects only what new moments rest on, once a minute. It misses a loss of older objects, and so one that is followed by new snapshots within that minute. Nor does it know of a store that was emptied while no agent ran.
Listing every object each minute was rejected, since a week has 600,000 segments. `zonedb backup verify` finds lost objects, and prints the oldest moment.

## Test

`the_loss_of_every_moment_becomes_a_gap` and `the_gap_of_a_total_loss_begins_at_the_oldest_moment_although_there_were_earlier_gaps`, in `crates/backup/tests/moments`. `a_loss_is_noticed_although_new_snapshots_have_been_stored_since`, in `open_bugs.rs` there, is expected to fail.

## Cost

None.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held.

An independent tester removed a base, and separately emptied the store, after an earlier gap. Both new gaps began at the oldest moment.
