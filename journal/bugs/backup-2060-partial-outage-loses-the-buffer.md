# backup-2060: A passing outage of part of the store made the agent throw away its buffer

**Status:** fixed

## How it showed

An independent tester of the fix for [backup-1840](backup-1840-unreadable-object-stops-every-restore.md) had a store refuse all writes of segments, and the reads of one recent segment, for 35 s. The store lost nothing. Afterwards the backup had a gap of 27 s, which it reported. Before that fix it had every moment.

## Cause

The agent took the unreadable segment for damage and started over, which drops the segments that it has not stored yet.

## Fix

The agent does not start over for objects that are only unreadable while a write has failed, or more than two segments are waiting. That counts as a failed look at the store, and the next look decides afresh. `zonedb status` shows a trouble in both of those states.

## Test

`an_agent_keeps_its_buffer_while_the_store_takes_no_segment_and_cannot_read_one`, in `crates/backup/tests/moments/unreadable.rs`, fails without the fix. The tester's case passes on real processes.

## Cost

An object that stays unreadable is made up for only once the store keeps up with the writes again. An agent that does start over still drops up to two waiting segments.

## Review

An independent tester ran the script that first showed the bug against the fix, and it holds.
