# clients-2440: A restore of results that did not fit lowered the client's floors

**Status:** fixed

## How it showed

An independent tester suspected it from reading. A client had seen position 9 of a shard, and restored what had been saved for another query at position 5, or in another world.
It then sent the lower floor or none, and accepted a snapshot at position 8, against S1. All three clients did this.

## Cause

`restore` replaced the floors with the saved ones before it checked whether the saved results fit.

## Fix

Results that do not fit only raise the floors, and those of another history leave them alone. Results that fit still bring back their own floors, since going back is what the application asked for.

## Test

In `clients/vectors.json`, which all three clients replay: "a token for other queries lowers no floor" and "a token of another history lowers no floor". Each client failed both without the fix. The case was not run with real processes.

## Cost

None.

## Review

An independent tester made 21,000 calls with saves, restores and faults, and no result went back in time. That tester could not show the bug itself on real processes. By reading, a save with no results still fits, and lowers the floors.
