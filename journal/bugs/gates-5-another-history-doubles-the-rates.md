# gates-5: Naming another history doubles a client's rates of subscriptions

**Status:** fixed

## How it showed

An independent tester of the fixes of edges and sign-in (a model) found it on real processes. A guest got 64 snapshots, and 64 more within 0.2 s by naming a made-up history.

## Cause

The fix of [libraries-3](libraries-3-restore-charges-subscriptions-twice.md) gives each identity a second set of rates, and the client chooses which is used.

## Fix

There is one set of rates again. What a connection of another history has paid for may be taken once more on credit, by a connection of this history. Its snapshots wait until the rate has earned them.
So an honest client's subscriptions do not fail after a restore, and nobody gets snapshots faster.

## Test

`naming_another_history_gets_no_snapshots_beyond_the_rate` in the gateway's `isolation`.

## Cost

After a restore, a player with over half a burst of subscriptions waits for its snapshots. For a guest that is at most 6.4 s.
