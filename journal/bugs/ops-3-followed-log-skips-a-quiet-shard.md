# ops-3: A followed log skipped a quiet shard's commits in silence

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) paused `zonedb log --follow` for longer than the retention. It never printed 300 rows of a shard that had been quiet until then.

## Cause

The command forgave a trimmed log for any shard that had printed nothing, which was meant for a race at its start.

## Fix

It leaves out only what was committed before it began, and says so. Otherwise it fails.

## Test

`backup::mishaps::a_followed_log_fails_if_it_has_missed_the_first_commits_of_a_shard`.

## Cost

None.
