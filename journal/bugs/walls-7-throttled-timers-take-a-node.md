# walls-7: A throttled handler with many timers takes its node's whole thread

**Status:** open
**Class:** hang or crash

## How it showed

An independent tester of rooms and large zones (a model) found it on real processes. With 300,000 timers of a slow handler due, the median call in another zone took 76 to 87 ms, against 7 ms with 5,000.

## Cause

By reading: each such timer's payer is its own row, and `delays::resume` passes over every payer every 5 ms before it finds that none can go on.

## A fix to try

The set that [walls-6](walls-6-waiting-timers-stop-a-node.md) needs.

## Test

[`walls/7_throttled_timers_take_a_whole_node.py`](../../testing/known-bugs/walls/7_throttled_timers_take_a_whole_node.py) is expected to fail.
