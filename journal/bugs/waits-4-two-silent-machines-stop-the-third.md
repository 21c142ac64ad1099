# waits-4: With one replica, two silent machines stop the third one's zones

**Status:** partly fixed

## How it showed

An independent tester of the newest fixes (a model) froze two machines of three in a world with one replica. The third refused all calls to its healthy zone until `zonedb stop-waiting`, against L3. Release 0.3 went on.

## Cause

It is the cost of the fix of [leads-7](leads-7-paused-machine-dates-calls.md). The node has the same input as one that was paused with its clocks and has woken cut off, whose calls would set timers that fire early.

## Fix

A pause can misdate only a run that reads the clock or sets a timer. So on a node that is cut off only those runs wait, as do runs that read a missing shared table. Other calls, sign-ins and searches go on.
The rule covers ticks, handlers and hooks too. A call could otherwise leave a row or a message, on which one of them would set an early timer.

The runs that need the time still wait, until a machine returns or `zonedb stop-waiting` names them. No rule can end that, since these histories give the node the same input:

- The two other machines freeze, and a call sets a timer. L3 says to run it.
- This machine is paused with its clocks and its gateway, wakes cut off, and gets that call. Its timer would fire early, against C9.

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_whose_jurors_have_all_died_holds_its_calls_only_for_the_first_second` and `a_paused_machine_that_wakes_cut_off_from_all_others_runs_only_what_needs_no_time`.
`a_node_whose_jurors_are_all_frozen_sets_timers` is expected to fail. So is `testing/known-bugs/waits/4_two_frozen_machines_stop_the_third.py`, whose call now reads the time.

## Cost

Ticks and handlers that need the time now wait on such a node, where they used to run. After a pause, the log has the old time for the calls that did run, which no game can read.
