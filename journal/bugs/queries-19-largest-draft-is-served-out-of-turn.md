# queries-19 = edges-20: A connection that was served out of turn could be left out of the queue for good

**Status:** fixed

## How it showed

It was found by reading. While drafts held over 128 MiB, a connection could be marked as queued without being in the queue, and would then get only heartbeats.
The test showed a second fault: while the largest draft waited for a stopped zone, no other client's snapshot was finished (L3).

## Cause

`serve_queue` gave the turns of other drafts to the largest, whether or not that one was in the queue or could use them.

## Fix

Only a connection that is in the queue is served out of turn. The largest draft is discarded if its connection is not in the queue, or if it has to wait. It is begun again later.

## Test

`a_large_snapshot_that_has_to_wait_holds_up_no_other_and_is_finished_afterwards`. Without the fix it fails on the second fault. The first has not been reproduced.

## Cost

While memory for drafts is short, a large snapshot that has to wait loses the work done on it.

## Review

An independent review made a snapshot of 40,000 rows wait six times in a row, in eight timings and with no memory for drafts, while 18 other clients subscribed. Each of those had its snapshot during the wait, and the large one came once and whole.
