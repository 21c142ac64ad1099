# season-11: A world that was off for a weekend does not start

**Status:** partly fixed
**Class:** hang or crash

## How it showed

An independent tester of a studio's routine (a model) found it on real processes. After 62 hours off, no gateway took players until `zonedb accept-time`. Each node said that it waited for most replicas to run, although all did. A reviewer had listed the same as k-day-off.

## Cause

A start over a day after the last stored time cannot be told from a step of the clocks.

## Fix

Each shard's line in the log and in the status now says that its writer's clock is not confirmed, names a day off as a cause, and names `zonedb accept-time`. Its alert has the cause `unknown_time`.

## What is left

The wait itself. These histories give every node the same disk, clocks and packets:

- The machines are off for 62 hours, and the world should go on.
- They reboot at once with clocks that are 62 hours ahead, and every timer of those hours would fire early.

Only a time from outside the cluster tells the two apart.

## Test

`zones_that_wait_after_a_weekend_name_the_cause_and_the_command` in `crates/node/tests/node/stamps.rs` checks the messages, and was not run without the fix.
[`season/11_world_waits_after_a_weekend.py`](../../testing/known-bugs/season/11_world_waits_after_a_weekend.py) is expected to fail.
