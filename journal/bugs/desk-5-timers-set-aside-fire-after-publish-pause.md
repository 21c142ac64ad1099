# desk-5: Timers that a zone has set aside go on firing after `publish --pause`

**Status:** fixed

**Class:** other broken promise

## How it showed

An independent tester of the operator's commands (a model) found it on real processes. 447 of 1,500 slow timers fired from 1 s to 9 s after the command had returned.

## Cause

The pause was read in eight places, and not in `delays::fire`. A disputed clock set the same flag, so those timers fired by a disputed clock too.

## Fix

`Writer::may_run` is [the one test](../rotation-of-chores.md) of whether a chore may run or has a deadline.

## Cost

None.

## Test

`a_pause_or_a_disputed_clock_holds_the_timers_that_were_set_aside_and_no_message` in `crates/shard/tests/shard/large_zones.rs`. It fails without the fix. The finder's script failed before the fix, and holds with it.
