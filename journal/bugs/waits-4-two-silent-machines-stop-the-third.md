# waits-4: With one replica, two silent machines stop the third one's zones

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) froze two machines of three in a world with one replica. The third refused all calls to its healthy zone until `zonedb stop-waiting`, against L3. Release 0.3 went on.

## Cause

It is the cost of the fix of [leads-7](leads-7-paused-machine-dates-calls.md). The node has the same input as one that was paused with its clocks and has woken cut off, whose calls would set timers that fire early.

## Fix

None keeps both promises. The wait stays, because it is better than a wrong answer. It does not arise if the other nodes' processes have ended, and a zone with more replicas could not commit anyway.

## Test

`testing/known-bugs/waits/4_two_frozen_machines_stop_the_third.py` is expected to fail.
