# ember-2: An orderly stop demoted a node that only stalled, and the world then stood

**Status:** fixed
**Class:** hang or crash

## How it showed

It was found on real processes by an independent tester of healing (a model). A node of three was stopped in order and stayed off. A second stalled for 0.7 to 1 s, from just after the signal.
No zone had a writer until the stopped node returned, in 5 runs of 5. Release 0.5 does the same only if the stall begins before the signal, so the fix for [quorum-1](quorum-1-stop-ends-before-its-demotions.md) had widened the window.

## Cause

A stop makes a demotion urgent after 0.5 s of silence, and it ended as soon as that had committed. A promotion needs a majority without the demoted voter, which the one remaining node is not.

## Fix

The node also stays while a demoted voter answers, until its promotion has committed, and while that voter has been silent for less than 3 s (`awaits_promotion`). It does not wait for one that has said that it stops, or whose address has refused.
Promotions count as progress, as demotions do, so that a large world has time for them.

That left stalls of over 3 s, which the stopping node cannot tell from a death. It now *releases* the demoted voter as it exits, so that the third node can count that voter again. [The entry on healing](../healing.md#a-stopping-voter-releases-a-stalled-one) has the rule and its model.

## Cost

A stop beside a machine that has just fallen silent lasts until 3 s after that, where it took about 0.7 s.
If that machine is really dead, and the third node restarts before the stopped one is back and has caught up, their shards wait for `zonedb stop-waiting`. They used to heal once both were up.
That takes a stop that ends within 5 s of a silent death, and a second restart during it. One stall during a stop is the more ordinary history, and [the two cannot both heal](../healing.md#a-stopping-voter-releases-a-stalled-one).
The release is a new message and a new field on disk, so it takes cluster version 4.

## Test

`a_node_that_stalls_during_a_stop_counts_afterwards` in `crates/node/tests/node/healing.rs` has stalls of 0.5 to 20 s. The four tests after it cover an old disk, the end of a release and the operator's word.
The long stalls and those four were not run without the fix. The finder's script, with a stall of 5 s, holds (three stops).
