# quill-5: A zone that was lost during a new timeline's first snapshots ended all backing up

**Status:** fixed
**Class:** lost data

## How it showed

An independent tester of the operator's tools (a model) restarted all nodes, and killed a zone's only machine before its snapshot had been read. The backup had 5 of a healthy zone's 25 calls.

## Cause

The agent stored no partial moment once a first base had been begun, since a log might begin at a snapshot. That base could never be completed.

## Fix

The agent stores one as soon as every running shard has its snapshot, and a restore can go on from such a snapshot. See [the one rule for partial moments](../partial-moments.md#one-rule).

## Test

`a_zone_may_be_lost_before_a_new_timeline_has_its_snapshot`, in `crates/backup/tests/moments/outages.rs`, was seen to fail without the fix. The finder's script holds on real processes.

## Cost

In a timeline that begins during an outage, the first partial moment waits for the running shards' snapshots.
