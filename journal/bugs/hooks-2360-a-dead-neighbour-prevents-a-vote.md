# hooks-2360: A neighbouring zone's machine that is down keeps a wrong clock from being outvoted

**Status:** fixed

## How it showed

The regression test for [hooks-2170](hooks-2170-a-dead-witness-prevents-a-vote.md) found it on the nodes' cores. Of four machines with one replica, one was down, and the directory's was paused for 25 s with its clocks standing still.
It then heard two right clocks, but went on writing by a time that was 25 s behind. Timers that it set would fire early, which breaks C9. That depended on which machine was down.

## Cause

A node counted every machine to which it had a link. It makes a link for any item that it sends, as it does now and then for a neighbouring zone, and drops that link at its next tick.
At those ticks the dead machine counted, two clocks of three became two of four, and the vote of 3 s began again.

## Fix

A machine counts without a reading of its clock only if the two nodes exchange heartbeats.

## Test

`a_machine_that_is_down_does_not_keep_two_clocks_from_outvoting_a_third` in `crates/node/tests/node/clocks.rs` fails without the fix.

## Cost

None.

## Review

An independent tester attacked this fix on real processes, together with the second fix of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md). None of the bugs that were found came from this fix.

Later, an independent tester compared the final rules for the time, which include this fix, with the earlier code, on real processes. The tester found no wrong time or early timer that the earlier code lacked, and no regression with right clocks and two or three replicas. Most cases ran once.
That review found [hooks-2571](hooks-2571-overruled-node-waits-after-a-suspension.md), which is the price in availability of fixing hooks-2020 and hooks-2022.
