# cairn-3: No partial moment was stored after a power cut that left a zone without a majority

**Status:** partly fixed
**Class:** lost data

## How it showed

An independent tester of backups (a model) cut the power of seven nodes, of which two did not return, and ran `stop-waiting`. The healthy zones played on. A restore had 1 of 11 calls, and neither it nor `backup verify` warned. This was the rest of [k-backup-stalls](k-backup-stalls.md).

## Cause

The restart begins a timeline, which gets no snapshots until every shard has had a writer. A partial moment needed a whole one in its own timeline.

## Fix

A new timeline already takes up each log where the earlier one ends. Its partial moments now name no base, and a restore replays the last whole moment's base through every timeline since. The stopped shard is where the earlier logs end, or as far beyond as a replica gives it. A restore passes over such a moment if the earlier timeline has a partial one from after the start, as the original of a copy may.

The other option was to take a snapshot from the stopped shard's last replica. After a restart that replica may know of fewer commits than the backup has, so it was not built.

If the newest timeline has no moment of either kind, `restore` and `verify` now say that its play is missing.

## What is left

These moments rest on an unbroken log. Each start of an agent during such an outage copies the logs again from the earlier timeline's end, and stores no later moment if the nodes have trimmed them by then. No new snapshot is taken during any outage, so a restore takes longer as it lasts.

## Test

`a_restore_has_the_other_zones_play_in_timelines_that_begin_during_an_outage` and `a_restore_says_that_it_lacks_a_timeline_without_moments`, in `crates/backup/tests/moments/outages.rs`. Both were seen to fail without the fix. Passing over a copy's moment has no test.
The finder's script holds on real processes.
What is left has no test yet.

## Cost

No object has changed its format, but a partial moment's list of bases may be empty.
