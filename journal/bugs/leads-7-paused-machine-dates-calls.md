# leads-7: A paused machine sets timers that fire early

**Status:** partly fixed

## How it showed

An independent tester (a model) paused a machine with a node and a gateway for 25 s, with its clocks stopped. Calls that reached it as it woke were dated 25 s early, and their timers fired 23 s early. This was what remained of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md).

## Cause

The node ran calls by readings of other clocks from before the pause, and its gateway knew no better.

## Fix

A request waits until most of the jury, or all of it that answers, have echoed a header that was sent after the request came. An echo brings a reading, which reveals the pause. [The design](../time.md#a-round-trip-before-each-request) has the options.

A node that has heard no other machine of its jury for a second holds every run that reads the clock or sets a timer, so a machine that wakes cut off sets no early timer either ([waits-4](waits-4-two-silent-machines-stop-the-third.md)).

One case is left. A node goes on if half of its jury are itself or refuse connections, which shows that their nodes have ended, or if any other machine answers. A paused node has that same input if the others' nodes have ended, or if the only one that answers was paused with it.
L3 obliges a node that was not paused to go on with the zones whose replicas it can reach, so no rule keeps both that promise and the bound on `ctx.now`.
Timers alone could be saved, since they may be late: a zone could mark those that it sets with no witness, and put them off if it restarts or learns of a pause before it has one. That needs a new field in every stored and moving timer, and has not been built.

## Test

In `crates/node/tests/node/clocks.rs`, `a_paused_machine_runs_no_call_that_reaches_it_as_it_wakes` and `a_paused_machine_that_wakes_cut_off_from_all_others_runs_only_what_needs_no_time`. `a_paused_machine_whose_jurors_have_all_ended_sets_no_timer` shows what is left, and is expected to fail.

## Cost

Every call takes one more round trip between nodes, and up to a millisecond more under load. A busy node exchanges up to 1,000 more packets a second each way with each node of its jury. The effect on throughput has not been measured.
If half of a jury falls silent, calls wait once for a second. If all of two or more other machines do, a zone with one replica holds the runs that need the time until one returns or `zonedb stop-waiting` names them. A node of the last release echoes only with its next packet, so calls can take 50 ms longer during an upgrade.
