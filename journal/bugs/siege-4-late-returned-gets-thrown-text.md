# siege-4: A `.returned()` that is added late gets the thrown text

**Status:** fixed

## How it showed

An independent tester (a model) found it by reading.

## Cause

A failed message without a `.returned()` keeps the full text of its error, for its dead letter ([errors-for-callers.md](../errors-for-callers.md)). If a publish adds that hook while the message travels back, the hook gets the full text as its `reason`.

## Fix

The special case is gone: a reason that goes back to a sender is always the one that a client may see. The dead letter of a message that threw has the file and the line, as that of a request does, and the log has the text.
Carrying both texts would have kept the text in the dead letter, at the price of a new stored kind of message and of a second text through every step that can fail.

## Test

The test of thrown text in `crates/script/tests/logic/secrets.rs`, whose handler now has no `.returned()`.
