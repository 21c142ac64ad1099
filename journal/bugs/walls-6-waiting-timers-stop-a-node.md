# walls-6: Many timers that wait stop their whole node for seconds

**Status:** open
**Class:** hang or crash

## How it showed

An independent tester of rooms and large zones (a model) found it on real processes. A handler threw for a million timers. Making a room again, or publishing the fix, then stopped another zone for 2.2 to 3.3 s, and its gateway closed the connection. The manual says that a node works through timers in slices.

## Cause

By reading: `Agenda::end_short_rests`, `wake_all` and `end_all_rests` requeue all sleeping rows in one step. `parked::tend` likewise looks at every waiting reply twice a second.

## A fix to try

Keep all that waits in one set, ordered by what it waits for, and drain one cause's range in slices.

## Test

[`walls/6_waiting_timers_stop_a_whole_node.py`](../../testing/known-bugs/walls/6_waiting_timers_stop_a_whole_node.py) is expected to fail.
