# queries-11: A query of keys whose rows keep changing zones stops all its client's results

**Status:** fixed

## How it showed

A client followed 300 rows that jumped among 144 zones, on a gateway 25 ms from the nodes. It got no frame in 20 s.

## Cause

Each attempt at a frame ran to the latest frontier. By the time that the mirror for one row's move had come, another row had moved.

## Fix

A frame that has to wait for a mirror keeps the logical timestamp that it was to end at (`Stream::goal`), so it waits only for the moves up to there.

## Test

`a_frame_that_has_waited_for_a_mirror_does_not_also_wait_for_later_moves` in `crates/gateway/tests/gateway/resuming.rs`.

## Cost

One more frame after each such wait.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
