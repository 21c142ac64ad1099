# gates-5: Naming another history doubles a client's rates of subscriptions

**Status:** open

## How it showed

An independent tester of the fixes of edges and sign-in (a model) found it on real processes. A guest got 64 snapshots, and 64 more within 0.2 s by naming a made-up history.

## Cause

The fix of [libraries-3](libraries-3-restore-charges-subscriptions-twice.md) gives each identity a second set of rates, and the client chooses which is used.

## Fix

None was built. A map does not say which histories its world was restored from, so a gateway cannot tell a true one from a made-up one. The earlier fix stays, because honest subscriptions failed for good without it.

## Test

`testing/known-bugs/gates/5_naming_another_history_doubles_the_rates.py` is expected to fail.

## Cost

None.
