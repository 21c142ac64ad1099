# leads-7: A paused machine sets timers that fire early

**Status:** fixed

## How it showed

An independent tester (a model) paused a machine with a node and a gateway for 25 s, with its clocks stopped. Calls that reached it as it woke were dated 25 s early, and their timers fired 23 s early. This was what remained of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md).

## Cause

The node ran calls by readings of other clocks from before the pause, and its gateway knew no better.

## Fix

A request waits until most of the jury, or all of it that answers, have echoed a header that was sent after the request came. An echo brings a reading, which reveals the pause. [The design](../time.md#a-round-trip-before-each-request) has the options.

While most of its jury's machines are silent, a node holds every run that reads the clock or sets a timer ([waits-4](waits-4-two-silent-machines-stop-the-third.md)). So such a run follows a fresh reading of half of the jury, and any half has a right clock if most are right.
At first a node went on if the others refused connections, or if any one machine answered. A paused machine then set early timers beside ended nodes, or beside one that was paused with it. The one rule replaces both exceptions.

If half or more of a jury are paused together and hear no other, as the only machine of a world is, most clocks are no longer right. Their input is that of machines that were never paused. That is part of [hooks-9](hooks-9-after-a-machines-clock-was-far-ahead-for.md).

## Test

In `crates/node/tests/node/clocks.rs`, `a_paused_machine_runs_no_call_that_reaches_it_as_it_wakes`, `a_paused_machine_that_wakes_cut_off_from_all_others_runs_only_what_needs_no_time`,
and `a_paused_machine_whose_jurors_have_all_ended_sets_no_timer` with the three tests after it.

## Cost

Every call takes one more round trip between nodes, and up to a millisecond more under load. A busy node exchanges up to 1,000 more packets a second each way with each node of its jury. The effect on throughput has not been measured.
If half of a jury falls silent, calls wait once for a second. If most do, which takes two machines at least, even a zone that has its majority holds the runs that need the time, until enough return or `zonedb stop-waiting` names them. A node of the last release echoes only with its next packet, so calls can take 50 ms longer during an upgrade.
