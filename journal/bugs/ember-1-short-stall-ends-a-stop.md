# ember-1: A short stall of the third node ended an orderly stop before its demotions

**Status:** fixed
**Class:** hang or crash

## How it showed

It was found on real processes by an independent tester of healing (a model). One node of three died. A second later another was stopped in order, while the third stalled for 0.4 s or more.
The stop ended within the stall, with no warning, and after the restart no zone had a writer. For stalls under 0.5 s, this was a regression of the fix for [quorum-1](quorum-1-stop-ends-before-its-demotions.md).

## Cause

The stopping node asked the writer's question, whether a demotion can be proposed at this instant, and took a "no" to mean that there was nothing to wait for.

## Fix

`awaits_demotion` now asks whether a demotion could still come. That hope ends only when the others have said that they are stopping, or too many have *left*: they have said so, their addresses have refused, or they have been down for 5 s.
Otherwise the node stays until its usual limit, 3 s without progress, and then warns. Only the end of a stop has changed, so the models have not.

## Cost

A stop takes 3 s, where it took 0.4 s, beside two nodes that have just fallen silent, or beside a dead machine and a disk that is full or hung. A stall of more than 3 s still outlasts the stop, which then warns.
A node whose own disk is blocked, or whose peers have left, still stops at once and without that warning.

## Test

`a_stop_beside_a_dead_machine_outlasts_a_stall_of_the_third` in `crates/node/tests/node/healing.rs` failed without the fix. The finder's script holds, also with `--slow` and a stall of 0.4 s (one run each).
