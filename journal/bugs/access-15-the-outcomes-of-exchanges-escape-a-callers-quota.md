# access-15: The outcomes of exchanges escape a caller's quota

**Status:** fixed

## How it showed

One guest made 17,000 calls in a minute that were answered with 16 KB, and settled none. The zone's checkpoint then took 257 to 280 MiB.

## Cause

A call that asked counted as 128 bytes, whatever its exchange's outcome was.

## Fix

The outcome counts towards what a node keeps for its caller, until it is settled. Beyond 4 MiB that caller's calls may not ask ([Who pays](../who-pays.md)). A refused call still settles the earlier ones.

## Test

In `crates/node/tests/node/payers.rs`: `the_outcomes_of_exchanges_count_towards_their_callers_quota_until_they_are_settled`.

## Cost

Only a later call to the same row in the same zone settles an outcome. A player who gets 4 MiB of answers through different rows within ten minutes is slowed to that rate. Exchanges that are under way when the limit is reached still end, so one burst can pass it.
