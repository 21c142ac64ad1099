# backup-1281: A look for lost objects asked the store for every missing segment

**Status:** fixed

## How it showed

An independent tester of the fix for [backup-744](backup-744-loss-of-every-moment-is-no-gap.md) found it by reading. With 2,000 segments missing, one look made 3,938 requests, although a few dozen were documented. A lost day has 86,400 segments.

## Cause

A search stepped over missing segments one at a time. A restore and a verification use the same search.

## Fix

After one segment that it cannot read, a search lists the store and reads only the segments that are there. That takes at most one listing for each thousand segments.

## Test

`a_look_for_losses_does_not_ask_for_each_of_a_long_run_of_missing_segments`, in `crates/backup/tests/moments`.

## Cost

A search makes two listings more each time that it meets a single damaged segment.

## Review

An independent tester tried 35 random patterns of deleted or zeroed segments, and none gave a wrong moment. The tester found one loop that the fix had missed, which is [backup-1842](backup-1842-start-without-origin-reads-every-missing-segment.md).
