# ember-2: An orderly stop demoted a node that only stalled, and the world then stood

**Status:** partly fixed
**Class:** hang or crash

## How it showed

It was found on real processes by an independent tester of healing (a model). A node of three was stopped in order and stayed off. A second stalled for 0.7 to 1 s, from just after the signal.
No zone had a writer until the stopped node returned, in 5 runs of 5. Release 0.5 does the same only if the stall begins before the signal, so the fix for [quorum-1](quorum-1-stop-ends-before-its-demotions.md) had widened the window.

## Cause

A stop makes a demotion urgent after 0.5 s of silence, and it ended as soon as that had committed. A promotion needs a majority without the demoted voter, which the one remaining node is not.

## Fix

The node also stays while a demoted voter answers, until its promotion has committed, and while that voter has been silent for less than 3 s (`awaits_promotion`). It does not wait for one that has said that it stops, or whose address has refused.
Promotions count as progress, as demotions do, so that a large world has time for them. Only the end of a stop has changed, so the models have not.

## What is left

A stall of more than 3 s that begins before the stop would have ended, which is about 0.2 s after the signal, still has this outcome. The stopping node cannot tell it from a machine's death, and must demote a dead one in order to restart.
Release 0.5 demoted neither if the silence began after the signal, and so failed at the death instead.

A later attempt at longer stalls had the stopping node *release* the demoted voter. [It was undone](../healing.md#a-stopping-voter-releases-a-stalled-one), since orderly restarts beside a dead machine then needed an operator.

## Cost

A stop beside a machine that has just fallen silent lasts until 3 s after that, where it took about 0.7 s.

## Test

`a_node_that_stalls_during_a_stop_counts_afterwards` in `crates/node/tests/node/healing.rs` has stalls of 0.5 to 2.5 s, and failed without the fix. The finder's script holds with stalls of 0.7 and 1 s (three stops each).
[`ember/2_long_stall_during_a_stop.py`](../../testing/known-bugs/ember/2_long_stall_during_a_stop.py) is the finder's script with a stall of 5 s, and is expected to fail.
