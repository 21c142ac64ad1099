# hooks-1581: A slow network makes a clock that is within the tolerance a `WRONG CLOCK` for good

**Status:** fixed

## How it showed

An independent tester of the fix of [hooks-1361](hooks-1361-old-readings-put-the-time-back.md) found it on real processes. The fix of [hooks-853](hooks-853-wrong-clock-writes-while-a-node-is-away.md) caused it, and no release had it.
One of three nodes was 9 s ahead, which is allowed. For 12 s, the other two's packets took 1.5 s. The node took a time that no clock showed, and 30 s after the network had healed it was still a `WRONG CLOCK` with no writers.

## Cause

A reading may be up to 2 s old, so a lead of 8 to 10 s could seem to be over 10 s. Afterwards each clock voted for the nearer of the node's two times, which was the one that it had taken.

## Fix

A node knows the round trip within which each reading was taken. If that delay alone could be why the other clock seems over 10 s behind the node's time, the node adds the round trip to the reading.
Every other reading is used as it is. A reading is still wrong by less than 2 s, as the fix of hooks-1361 requires.

We rejected going back to the node's own clock once most others agree with it. A clock that is just about 10 s off would then change between two times again and again, and each change could fire timers early.

## Test

`a_slow_network_does_not_make_a_clock_within_the_tolerance_wrong` in `crates/node/tests/node/clocks.rs` fails without the fix. It also checks that a clock which is 10.9 s ahead ends up outvoted.

## Cost

A node whose clock is ahead by more than 10 s, but by less than 10 s and a round trip, may go by it until round trips are shorter. That is under 12 s in any case.

## Review

An independent tester reran the first case, which holds, and found that the allowance for a round trip promises no less than release 0.2 did.
