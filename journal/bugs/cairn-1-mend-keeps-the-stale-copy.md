# cairn-1: `restore --mend` kept a stopped zone's stale copy of a row

**Status:** partly fixed
**Class:** lost data

## How it showed

An independent tester of backups (a model) had a hero push a cart out of a zone whose only replica then died. The hero paid 10 coins into it in a healthy zone. After `restore --mend` the hero had paid, and the cart was back in the stopped zone with none.

## Cause

Two copies were ranked as after lost history, where the world has run on with both: by their last calls, then by where the key's home leads, and only then by hops. The cart had no call, and its home was the stopped zone, whose stale state vouched for its stale copy.

## Fix

A partial moment is one history of which some ends are missing. So a copy that a running shard holds is the latest, and among the rest the one with most hops is. That comes before the older rules.
Only dropping the home's word would not do. A stale copy would still win by its former owner's calls, or over the record of the row's deletion.

## What is left

A row with a minted key that left the stopped zone and was deleted at its home, or whose deletion has reached a running home, leaves no trace. Its stale copy is then restored, as [the manual](../../docs/operating/restore.md#restore-during-a-shards-outage) says.

## Test

`mending_drops_a_stopped_zones_copy_of_a_row_that_has_left_it`, in `crates/backup/tests/moments/outages.rs`, was seen to fail without the fix.
The finder's script holds on real processes.
What is left has no test yet.

## Cost

None.
