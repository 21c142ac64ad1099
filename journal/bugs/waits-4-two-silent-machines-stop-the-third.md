# waits-4: With one replica, two silent machines stop the third one's zones

**Status:** partly fixed

## How it showed

An independent tester of the newest fixes (a model) froze two machines of three in a world with one replica. The third refused all calls to its healthy zone until `zonedb stop-waiting`, against L3. Release 0.3 went on.

## Cause

It is the cost of the fix of [leads-7](leads-7-paused-machine-dates-calls.md). The node has the same input as one that was paused with its clocks and has woken cut off, whose calls would set timers that fire early.

## Fix

A pause can misdate only a run that reads the clock or sets a timer. So on a node that is cut off only those runs wait, as do runs that read a missing shared table. Other calls, sign-ins and searches go on.
The rule covers ticks, handlers and hooks too. A call could otherwise leave a row or a message, on which one of them would set an early timer.

## What is left

While most of a node's jury are silent, the runs that need the time wait, until enough machines return or `zonedb stop-waiting` names them. No rule can end that, since these histories give the node the same input:

- The two other machines freeze or die, and a call sets a timer. L3 says to run it.
- This machine is paused with its clocks and its gateway, and meanwhile the others freeze or die. It wakes and gets that call, whose timer would fire early, against C9.

Going on where the others' processes had ended, or where any one machine answered, was tried, and set early timers ([leads-7](leads-7-paused-machine-dates-calls.md)). So the wait also holds there, and in zones with three replicas, as when four of six machines are down.
Timers could be put off once a pause is known, but the run would already have read a wrong `ctx.now`. No fix is left to try.

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_whose_jurors_have_all_died_holds_its_calls_only_for_the_first_second` and `a_paused_machine_that_wakes_cut_off_from_all_others_runs_only_what_needs_no_time`.
`a_node_whose_jurors_are_all_frozen_sets_timers` is expected to fail. So is `testing/known-bugs/waits/4_two_frozen_machines_stop_the_third.py`, whose call now reads the time.

## Cost

Ticks and handlers that need the time now wait on such a node, where they used to run. After a pause, the log has the old time for the calls that did run, which no game can read.
