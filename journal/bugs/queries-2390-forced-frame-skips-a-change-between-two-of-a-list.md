# queries-2390: A forced frame skips a row's change from between two changes of the list that names it

**Status:** fixed

## How it showed

It was found by reading, while the checker's excuse for the reset of [queries-441](queries-441-forced-frame-skips-a-members-last-changes.md) was being narrowed, and then shown on the gateway's core.
A list that aims a query gained a key, a row that it named changed, and the list then dropped that row. A floor forced one frame past all three. The client got neither the row's change nor a reset, which breaks S2.

## Cause

The fix of queries-441 looked for lost changes only before the column's first change. A list's first change need not be the one that drops the row.

## Fix

Each row's changes now count up to the change that first stops naming that row (`stream/pivots.rs`). If the frame would leave one out, the stream is reset as `Expired`, as S6 allows.

## Test

`a_forced_frame_does_not_skip_a_change_from_between_two_changes_of_a_list` in `crates/gateway/tests/gateway/frame_ends.rs`. It also shows that a change after the drop resets nothing.
The case was not run on real processes. The checker would not see it, since its check of R7 also goes by a column's first change.

## Cost

Such a client is reset, where it used to miss the change in silence.

## Review

An independent tester confirmed the fix on real processes, and found queries-2470 and queries-2471.
