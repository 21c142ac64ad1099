# calls-1460: A row's message to itself does not run while the row is being called

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking an attempt to fix [calls-1001](calls-1001-row-outruns-its-calls.md). No release had it.
Five rows crossed a border every 80 ms while a client called them, and each sent itself a message that would move it. After 20 s only one of those had run. This breaks L1.

## Cause

That attempt let a row pause for 100 ms whenever it came back to a zone in which something had missed it. Each arrival could begin a new pause, and nothing bounded their sum.

## Fix

The attempt was undone, which opened calls-1001 again.

## Test

`a_message_by_which_a_row_moves_itself_runs_while_the_row_is_called_and_crosses_a_border_every_80_ms`, in `crates/shard/tests/shard/pursuit.rs`.
The attempt's code was not kept, so the pause was rebuilt from its description. With it, the message never ran and the test failed.

## Cost

See calls-1001.

## Review

Another independent tester reran the first case after the attempt had been undone, and it holds.
A later tester found that the second attempt at calls-1001 starved a row in another way. That is [calls-1980](calls-1980-waited-calls-starve-their-row.md), which is fixed.
