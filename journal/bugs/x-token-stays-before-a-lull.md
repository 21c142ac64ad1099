# x-token-stays-before-a-lull: A client that resumed kept a token from before transactions that no shard remembers

**Status:** fixed

## How it showed

The simulator's seed 462 failed on `a74b9ee4`: "28s after the last fault, client 3 is behind (L1)". It has not been seen on real processes.

The client left at position 324 of zone 0 and came back 25 s later, with a retention of 5 s. Positions 325 to 329 were empty, and 327 was its own disconnection.
Its first frame stood still, since zone 1 had yet to close its time. After that it got only heartbeats. Its view was right throughout.

## Cause

A gateway is told of two things as a lull beyond the retention: closings, which the shard stores, and [runs of other empty transactions](ledger-4-search-expires-a-quiet-token.md), which replicas forget when they restart. It cannot tell them apart.
Since [streams stay before closings](../needless-closings.md), passing a lull gave no frame. So the stream moved on to 329, and the client kept 324 for as long as its zones were quiet.
By reading, that token would have expired once every replica had restarted, and a client that had been connected all along would have been reset.

## Fix

A stream that passes a lull beyond its mirror's history sends a frame, even an empty one. Closings within the history still cause none.

We could have let the simulator excuse any empty transaction. But its check is right, because only a stored lull keeps a token good.

## Test

`a_client_that_resumes_before_a_lull_beyond_the_retention_gets_a_token_that_has_passed_it` in the gateway's `cuts` fails without the fix.
With only the fix added to `a74b9ee4`, seed 462 passes: the client gets the same first frame, and one with position 329 follows 40 ms later.

## Cost

At most one more empty frame for such a resume, and no closing.
