# vellum-2: `verify` missed a stopped zone's damaged snapshot beyond a hole

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of backups (a model) flipped a bit in the snapshot from which a stopped zone's log began again. `verify` called the backup sound, and the mended world had 5 of that zone's 15 stored calls. The fix of [quill-5](quill-5-zone-lost-during-first-snapshots.md) had brought this.

## Cause

A damaged snapshot counted as an absent one, and a stopped shard may end at its hole. `verify` also dropped a partial moment's warnings.

## Fix

`verify` fails on any damaged object that a partial moment has done without, and a restore names it. Both warn of a shard that ends at a hole, since an incomplete base does not say which snapshots it has had. A restore is not refused, because the other zones' play is intact.

## Test

`a_stopped_zone_does_not_lose_its_snapshot_in_silence`, in `crates/backup/tests/moments/outages.rs`, was seen to fail without the fix. The finder's script holds on real processes.

## Cost

None.
