# wicket-3: A mended `onConnect` came 30 s late if the publish added an index

**Status:** closed: the retry is undone
**Class:** late

## How it showed

An independent tester of hooks and access (a model) mended a throwing hook by a publish whose hook searched a new index of 300,000 rows. All 40 players got it after 30 s, where the manual said a few seconds. No release had the retry.

## Cause

A recheck turned every decline of the hook, even a passing one, into a pause of 30 s.

## Fix

The retry of `onConnect` is undone, and [k-hook-throws](k-hook-throws-connect-hook-that-throws-counts-as-run.md) is open again. Its file says why no other rule was kept. The hook now never runs for those players, as in release 0.5. A later attempt should answer a passing decline with the shortest pause.

## Test

The expected failure of k-hook-throws covers it.
