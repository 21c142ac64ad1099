# stores-12: `dead-letters --clear` still deletes unread letters if its output is a socket

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** LOST. **Takes:** one fault: a reader that ends. Node's `spawn` gives its children sockets for pipes.
- **Promise:** GA13 and the fix of ops-5. The help names only files and pipes.
- **Seen:** over a socket pair, none of 50 letters is read, all are cleared, and the command exits with 0.
- **Cause:** `hand_over` (`dead_letters.rs`) has `_ => {}` for sockets.
- **ce8433c9:** yes.

## Fix

A page is cleared only once the socket's queue is empty and it has no error. Over TCP that shows only that the peer's machine has the bytes.

## Test

`dead_letters_are_counted_printed_and_cleared` in `crates/zonedb/tests/cluster/operating.rs`. The tester's script failed without the fix, and holds.

## Cost

None.
