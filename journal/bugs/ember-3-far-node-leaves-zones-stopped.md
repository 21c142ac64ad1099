# ember-3: An orderly stop beside a dead machine and a node 500 ms away leaves zones stopped

**Status:** open
**Class:** hang or crash

## How it showed

It was found on real processes by an independent tester of healing (a model). One node sent 500 ms late, another died, and the third was restarted in order a second later. The stop took 3 to 10 s, warned, and left 1 to 15 of 16 zones stopped, in 3 runs of 3. It held at 300 ms, and with 7 s between the death and the stop. It is no regression.

## Cause

Likely, by reading and from logs: the stopping node is `Unwell`, so it yields in elections and hands its writers to the far node. Those elections and hand-overs outlast `PATIENCE` in `node/stopping.rs`, and do not count as progress.

## A fix to try

A stopping writer should demote before it hands over, and should not yield in an election while a demotion is awaited. No fix has been tried, for lack of time.

## Test

[`ember/3_far_node_leaves_zones_stopped.py`](../../testing/known-bugs/ember/3_far_node_leaves_zones_stopped.py) is expected to fail.
