# x-altered-token: A query that was put into an authentic token got its snapshot without the lease

**Status:** fixed

## How it showed

An independent tester of recent fixes (a model) found it by reading, and a test on the cores confirmed it. A client changed a query in its token, and came back to a gateway that had missed a publish. Its snapshot had unmigrated values.
It has not been shown on real processes.

## Cause

Only the subscriptions of a token that could not be opened counted as new, and so waited for the lease of [surge-2](surge-2-paused-gateway-serves-unmigrated-rows.md). An authentic token may list others than it was sealed for.

## Fix

Each subscription that its token was not sealed for counts as new. That includes all those of a token that cannot be opened.
At first that held only outside the lease. Seeds 71000067 and 71000313 of `--focus migrations` then broke R1, since a publish came before the snapshot. They pass without that condition.

The seal knows a subscription by a checksum of 32 bits, which has no key. A client that searches for a collision still skips the wait, and is then treated like one that subscribed before the publish.

## Test

`a_token_for_other_queries_gets_no_unmigrated_row_from_a_gateway_that_has_missed_a_publish`, in the gateway's `migrations`, got the old value without the fix.

## Cost

A gateway computes one more checksum for each subscription that it resumes.
