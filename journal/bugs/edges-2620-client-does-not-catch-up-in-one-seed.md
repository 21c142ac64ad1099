# edges-2620: In one simulated run, a client had not caught up 28 s after the last fault

**Status:** open

## How it showed

Of 35,860 new simulator seeds on the final servers, one failed. `zonedb-sim --seed 4334947 --focus sessions` ends with "client 1 is waiting for a snapshot or a resume (L1)".
Frames were still arriving, but two connections were 600 and 1,300 transactions behind a third in the first zone. The run's edges have tiny windows, such as a credit of 2,000 bytes for a client. It has not been seen on real processes.

## Cause

The seed still fails on `23e19fe7`, whose trace shows a narrow link and no hang. In its last 27 s the three late connections got 147 to 293 frames each, and their positions rose throughout.
Frames of over 400 bytes go in chunks, of which the run lets a channel have eight of 100 bytes in flight. One gateway sent one edge a packet of the same size about every 18 ms, which is a round trip, so that channel carried about 44 kB a second. Real servers allow 256 KiB a round trip.

## Fix

A wait for an edge's link now counts as lateness, so such a stream is cut once it has lost 5 s, or 30 s after a resume ([ending-overload.md](../ending-overload.md)).
That bounds the delay, but not within the simulator's 28 s, so another seed could still fail.

## Test

`clients_catch_up_through_an_edge_with_tiny_windows` in `testing/sim/tests/seeds.rs` runs that seed. It passes with the new frames, which need no frame for each pivot and so may have removed the cause.
But any change to what the cores send gives a seed another course, so the bug stays open, without a failing test, until a sweep of tens of thousands of seeds has passed.

## Cost

None of its own.
