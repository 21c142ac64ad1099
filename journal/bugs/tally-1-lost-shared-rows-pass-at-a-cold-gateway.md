# tally-1: A token of lost shared rows was believed if their mirror came late

**Status:** fixed

## How it showed

An independent tester of the core (a model) found it on real processes. After all folders had been rolled back, a client resumed without a reset, and kept a shared row that the world had lost.

## Cause

A token was checked once, against the shards that could be read then. A stream goes on without the shared shard, so that position was often never checked.

## Fix

Each position is held against its horizon before the first frame that reads its shard. Until then, new seals keep that horizon.

The same reading found a hang. A token whose shared position was followed only by empty transactions beyond the retention asked for the past again and again. It now passes them, as in a zone.

## Test

`a_token_of_lost_shared_rows_gets_a_reset_although_their_mirror_comes_late` and `a_token_passes_empty_transactions_of_the_shared_shard_that_are_beyond_the_retention` in the gateway's `losses`.

## Cost

None. It fails without the fix, and the tester's script now holds.
