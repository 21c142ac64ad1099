# stress-7: One transaction of small updates ends subscriptions as "too large"

**Status:** fixed

## How it showed

An independent tester of gateways and edges under stress (a model) gave a guest 30 subscriptions to 15,000 small rows, all of which one call updated. Three subscriptions failed with `Limit`, though no documented limit was reached.

## Cause

A frame's changes were held to the limit on a snapshot, with each update counted as its prepared 40 bytes. A frame cannot end within a transaction.

## Fix

The changes of one transaction get four times that room. `docs/limits.md` states this limit, and the error names it.

Some limit must remain, since each of a guest's 32 results may be of the largest size, and a gateway holds a whole frame in memory.

## Test

`the_changes_of_one_transaction_may_take_four_times_the_limit` in the gateway's `large_results`.

## Cost

One frame of changes can take 64 MiB for a guest and 256 MiB for a player, as one reset already could.
