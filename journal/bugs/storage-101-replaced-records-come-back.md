# storage-101: Records that a new leader had replaced came back at a start

**Status:** fixed

## How it showed

It was found by reading, and then shown by the tests below. A purge copied a deposed leader's entries, fewer took their place, and those were all trimmed. A start then found the rest of the old ones, which did not fit the log, and the replica had to be copied from the others.

## Cause

Only a later record hides a stale copy from raft-engine, and the trim point hid only those below it.

## Fix

A trim that leaves no record stores a trim point that hides all of them. The next append lowers it.

## Test

In `crates/storage/src/fault_tests`:

- `copied_records_that_were_replaced_do_not_come_back`
- `purges_neither_lose_records_nor_bring_any_back`

## Cost

None.

## Review

An independent review deposed writers that had uncommitted entries, on three real nodes whose logs were being purged, and killed all three after every second round. No start found a log corrupt. Nothing shows that a purge had copied the replaced entries, so this is weak evidence.
