# calls-1301: Every acknowledgement rescans all the exchanges that wait for gifts

**Status:** fixed

## How it showed

An independent tester of the fix of [queries-530](queries-530-snapshot-lacks-gift-on-its-way.md) found it on real processes. Bob's zone was stopped, and his key's home ran. Mallory made 500,000 calls that each gave him an item and asked a row.
Other players' trades between her zone and that home then took a median of 1,041 ms instead of 16 ms, and her zone's node used a whole core. This breaks L3. That fix caused it.

## Cause

Each acknowledgement from a zone had every message looked at again whose step had sent rows there. A message that waits for a gift stays parked after that acknowledgement, so each later one woke it in vain. The review of parked messages did the same twice a second.

## Fix

An acknowledgement wakes only the steps whose envelopes it covers, and only if their gifts have landed. The last landing wakes the others. The review passes over a row whose messages all wait for rows.
The fix of [calls-1300](calls-1300-exchanges-that-wait-for-gifts-take-all-room.md) bounds how many one caller can leave waiting.

## Test

`exchanges_that_wait_for_gifts_are_not_looked_at_again_until_those_land` in `crates/shard/tests/shard/gifts.rs`.

On real processes, after 200,000 such calls, most of which were refused, a trade cost the node 0.83 ms of CPU time, against 0.81 ms before them. It had cost 29 ms.

## Cost

None. The review still looks once at each waiting message, and a message to a row is still found by passing over those to the same row that wait.

## Review

An independent tester reran the first case with 60,000 calls, and trades between healthy zones took 19 ms, against 18 ms before them.
