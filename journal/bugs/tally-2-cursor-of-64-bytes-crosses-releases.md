# tally-2: A cursor of 64 bytes resumed on the other release with a wrong result

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of the promises (a model) subscribed with `.after()` and a text of exactly 64 bytes at a gateway of release 0.5, and resumed at a new one. There was no reset. The client lacked a row that a new client got, and was then sent an update of it.

## Cause

Release 0.5 ties texts that share their first 64 bytes. Tokens guarded a limit's end against that, and longer cursors have other fingerprints anyway. But at exactly 64 bytes a cursor has the same encoding in both releases.

## Fix

Such a cursor adds a byte to its plan's fingerprint, so the result is sent again.

## Test

`only_a_cursor_that_release_0_5_ties_with_longer_texts_marks_the_fingerprint` in `crates/views/src/plan.rs`. It fails without the fix, and the tester's script now holds.
