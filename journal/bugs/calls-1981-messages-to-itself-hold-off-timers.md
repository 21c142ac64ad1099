# calls-1981: A row that moves by messages to itself fires none of its timers until it stops

**Status:** open

## How it showed

An independent tester found it on real processes, with no fault and no slow disk. A handler moved its row over a border and sent the row the same message again.
A timer of 3 s on that row had not fired after 30 s, in four runs of four. When the moves stayed within one zone, it was 0.2 s late. The code before the fix of [calls-1001](calls-1001-row-outruns-its-calls.md) did the same.
This breaks C9 and L1. The timer is not lost, since it travels with the row.

## Cause

The message is in the envelope just behind the row's. A writer runs a message as it takes that envelope, and fires timers only afterwards, by which time the row has left again.

## Fix

None has been built. Two were considered.

- Changing the order of a writer's chores would not help, since the message is run on arrival and not as a chore.
- Firing a row's overdue timers before each message would turn the bug round. An interval that moves the row is overdue at every arrival, so the messages that travel just behind the row, which run today, would never run.

Timers and messages must therefore take turns, and whose turn it is must travel with the row. That changes the format of a row's papers in the log and in checkpoints.

To avoid the bug, move the row with a timer.

## Test

`a_row_that_moves_by_messages_to_itself_fires_its_timers` in `crates/node/tests/node/chases.rs` is expected to fail.
