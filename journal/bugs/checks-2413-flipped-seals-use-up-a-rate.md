# checks-2413: The test of doctored tokens used up its own player's subscriptions

**Status:** fixed

## How it showed

After the fix of queries-2042, `a_doctored_token_gets_a_snapshot_of_what_its_bearer_may_see` failed in 27 runs of 32. Its last check got a reset with no snapshot.

## Cause

The test flips a bit in each byte of a seal, and each try takes two snapshots. Seals had become 22 bytes longer, so on a quick run the tries used up the 128 subscriptions that one player may make at once. The gateway then rightly refused the next.

## Fix

The check of another player's token now comes before the flipped bits. No assertion or limit has changed.

## Test

The test itself.

## Cost

None.

## Review

An independent reviewer reproduced the cause, and judged the test as strict as before.
