# season-11: A world that was off for a weekend does not start

**Status:** open
**Class:** hang or crash

## How it showed

An independent tester of a studio's routine (a model) found it on real processes. After 62 hours off, no gateway took players until `zonedb accept-time`. Each node said that it waited for most replicas to run, although all did. A reviewer had listed the same as k-day-off.

## Cause

A start over a day after the last stored time cannot be told from a step of the clocks.

## A fix to try

Only an outside time tells the two apart. Meanwhile the messages should name the cause and the command.

## Test

[`season/11_world_waits_after_a_weekend.py`](../../testing/known-bugs/season/11_world_waits_after_a_weekend.py) is expected to fail.
