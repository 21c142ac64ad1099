# backup-1842: Without `origin`, an agent that started asked the store for every missing segment

**Status:** fixed

## How it showed

An independent tester of the fix for [backup-1281](backup-1281-search-reads-every-missing-segment.md) deleted a backup's last 1,010 segments and its `origin`. The next agent made 1,015 reads of segments, one at a time, before it stored anything. With `origin` it made 4.

## Cause

The check of whether an earlier release made the backup had a loop of its own over the segments.

## Fix

It uses the same search as the rest, which reads only the listed segments once one is missing.

## Test

`an_agent_that_finds_no_origin_does_not_ask_for_each_missing_segment`, in `crates/backup/tests/moments`.

## Cost

None.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held.
