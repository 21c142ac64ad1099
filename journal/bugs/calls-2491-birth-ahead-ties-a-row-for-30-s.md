# calls-2491: A caller who dates its calls ahead ties a row to its last zone for 30 s

**Status:** open

## How it showed

An independent tester suspected it from reading the code. One caller made three calls to another's row, with results of 16 kB and births 29.5 s ahead, which a gateway lets through. The row then moved.
A third caller's new call, 20 s later, could not run until the old zone had been searched. If that zone is stopped, such a call cannot run although its row's zone is healthy (L3).

It affects calls that are made within 30 s of the move, to a row whose record of calls was over 32 KiB. Calls of the player whose key the row has are not affected, and no call runs twice.

## Cause

A large record of calls stays in the zone that its row leaves. The row carries only the latest birth of other callers' calls in it, and any call that was born by then may be one of them.
The fix of [hooks-18](hooks-18-early-birth-ties-a-row.md) sends along only the sessions that were born over 60 s ahead.

## Fix

We built one attempt, in which every session that was born after the writer's present time travels with its row, and ran the tests of call records on it. It cured the case above.
But the same caller brought the bug back with 100 such sessions, since they exceed the 1 MiB that a move may carry. It would also let any caller add up to 1 MiB to each move of another's row, which archives exist to prevent.
We undid it.

We considered, and did not build, two other changes. A birth for each caller in the row's reference would grow without a bound, because guests are free. A gateway that allowed less than 30 s would refuse clients whose clocks are a little wrong.

A third would bound the attempt: once 32 KiB of a row's sessions are dated ahead, further such calls wait for their births. But the same caller could then delay every call to that row whose clock is a little ahead, with no zone stopped.

## Test

`one_caller_who_dates_its_calls_ahead_does_not_tie_a_row_to_its_old_zone` in `crates/shard/tests/shard/call_records.rs` is expected to fail.

## Cost

None, since nothing has changed.
