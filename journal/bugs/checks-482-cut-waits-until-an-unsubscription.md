# checks-482: The check of L3 failed a reset that had rightly waited until the client gave up its shared rows

**Status:** fixed

## How it showed

Seed 1 of `--focus lone-shared-outage` failed with "a change took 3.3 s to come". The shared shard was stopped, and a client with a result of a shared table needed a reset. It unsubscribed from that result after 3.3 s, and the reset came 30 ms later.

## Cause

The check was wrong. A reset waits while the shared shard cannot be read, if the client has such a result (queries-4). The check looked for that result in the reset's frame, from which the unsubscription had removed it.

## Fix

The shared shard's outage also excuses a reset that comes promptly after the client has given up such a result. It excuses no later one, and no other frame.

## Test

`streams_resume_on_gateways_that_can_get_no_mirror_of_the_shared_shard`, whose seeds are unchanged. `it_finds_a_stream_that_waits_for_the_shared_shard` shows that the check still finds a stream that waits for no reason.

## Cost

None.

## Review

An independent review agreed that the old check was wrong, and that the new one excuses nothing else. Both planted bugs of this focus are still found.
