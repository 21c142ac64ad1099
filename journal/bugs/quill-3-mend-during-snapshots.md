# quill-3: `--mend` lost a row that had gone to the stopped zone while snapshots were taken

**Status:** fixed
**Class:** lost data

## How it showed

An independent tester of the operator's tools (a model) had a hero walk into a zone just before its machine died, while the agent was storing snapshots. The mended world had no hero.

## Cause

The base was completed during the outage, and the restore began there. The sender's snapshot was from after it had forgotten the envelope, so the replay never saw that.

## Fix

A partial moment is replayed from the last whole moment's base, by [the one rule for partial moments](../partial-moments.md#one-rule). Its own base serves only if the earlier one is damaged, with a warning.

## Test

`mending_gives_back_a_row_that_left_for_the_stopped_zone_while_snapshots_were_taken`, in `crates/backup/tests/moments/outages.rs`, was seen to fail without the fix. The finder's script holds on real processes.

## Cost

Such a restore replays the log of one more base.
