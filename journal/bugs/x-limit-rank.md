# x-limit-rank: A gateway panicked once in `Limit::rank`

**Status:** fixed

## How it showed

A reviewer of the repository and its history (a model) listed it. A gateway panicked once in `Limit::rank` under the query fuzzer, at 8df43c4b. It did not recur in 23 more runs.

## Cause

A walk was given a change of a table that it does not read. A window of shared changes that had outlived its mirror would do that, but this was never shown.

## Fix

Windows have since been deleted. By reading, a walk now gets changes only from `Pass::advance` and `Walk::events_at`, and both test each change's table. No code was changed for this bug.

## Test

`a_limit_is_given_no_change_of_a_table_that_it_does_not_read` in the gateway's `limits` guards the first of those tests. The original panic cannot be repeated.

## Cost

None.
