# cairn-3: No partial moment was stored after a power cut that left a zone without a majority

**Status:** fixed
**Class:** lost data

## How it showed

An independent tester of backups (a model) cut the power of seven nodes, of which two did not return, and ran `stop-waiting`. The healthy zones played on. A restore had 1 of 11 calls, and neither it nor `backup verify` warned. This was the rest of [k-backup-stalls](k-backup-stalls.md).

## Cause

The restart begins a timeline, which gets no snapshots until every shard has had a writer. A partial moment needed a whole one in its own timeline.

## Fix

A new timeline already takes up each log where the earlier one ends. Its partial moments now name no base, and a restore replays the last whole moment's base through every timeline since. The stopped shard is where the earlier logs end, or as far beyond as a replica gives it. A restore passes over such a moment if the earlier timeline has a partial one from after the start, as the original of a copy may.

The other option was to take a snapshot from the stopped shard's last replica. After a restart that replica may know of fewer commits than the backup has, so it was not built.

If the newest timeline has no moment of either kind, `restore` and `verify` now say that its play is missing.

## The rest

These moments needed an unbroken log, and each start of an agent copied it again from the earlier timeline's end. [One rule](../partial-moments.md#one-rule) has ended both.

## Test

`a_restore_has_the_other_zones_play_in_timelines_that_begin_during_an_outage` and `a_restore_says_that_it_lacks_a_timeline_without_moments`, in `crates/backup/tests/moments/outages.rs`. Both were seen to fail without the fix. Passing over a copy's moment has no test.
The finder's script holds on real processes.
`the_backup_has_the_other_zones_play_whatever_is_under_way_when_one_is_lost` covers the rest, and was seen to fail without its fix.

## Cost

No object has changed its format, but a partial moment's list of bases may be empty.
