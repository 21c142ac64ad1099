# hooks-2170: A machine that was down kept a wrong clock from being outvoted

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking an attempt at [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md). No release had it.
Of four machines with one replica, one was down, and the directory's was paused for 25 s with its clocks standing still. It then heard two right clocks, but was not outvoted. Once its clock was corrected, its timers of 30 s fired early, which breaks C9.

## Cause

In that attempt, a node that was about to be outvoted asked more machines, and counted the dead one among them. Two clocks of three became two of four, so the vote began again and again.

## Fix

The attempt was undone. The tester's case holds again on real processes.

## Test

`a_machine_that_is_down_does_not_keep_two_clocks_from_outvoting_a_third` in `crates/node/tests/node/clocks.rs` is the tester's case on the nodes' cores. It was written after the attempt had been undone, and found [hooks-2360](hooks-2360-a-dead-neighbour-prevents-a-vote.md).

## Cost

hooks-2120 is open again.
