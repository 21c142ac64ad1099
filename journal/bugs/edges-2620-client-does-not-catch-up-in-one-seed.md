# edges-2620: In one simulated run, a client had not caught up 28 s after the last fault

**Status:** open

## How it showed

Of 35,860 new simulator seeds on the final servers, one failed. `zonedb-sim --seed 4334947 --focus sessions` ends with "client 1 is waiting for a snapshot or a resume (L1)".
Frames were still arriving, but two connections were 600 and 1,300 transactions behind a third in the first zone. The run's edges have tiny windows, such as a credit of 2,000 bytes for a client. It has not been seen on real processes.

## Cause

It has not been traced. The seed passes on `0213e2d6`, and first fails with a batch of fixes that also changes the run's course, so it may be old or new.
Two of those fixes make catching up take more bytes: that of queries-2042 lengthens seals, and that of queries-261 can add frames.

## Fix

None was tried.

## Test

`clients_catch_up_through_an_edge_with_tiny_windows` in `testing/sim/tests/seeds.rs` runs that seed. It passes with the new frames, which need no frame for each pivot and so may have removed the cause.
But any change to what the cores send gives a seed another course, so the bug stays open, without a failing test, until a sweep of tens of thousands of seeds has passed. No scene on the cores was written, since the cause is unknown.

## Cost

None, since nothing has changed.
