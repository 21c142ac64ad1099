# queries-2471: A forced frame skipped the changes of a key that a list named in passing

**Status:** fixed

## How it showed

An independent tester put a true position into a token's floors, which forced one frame past several changes of a list. If the list gained a key, that key's row changed, and the list dropped it again, the client got neither the change nor a reset (S2).

## Cause

The fix of [queries-2390](queries-2390-forced-frame-skips-a-change-between-two-of-a-list.md) looked only at the keys that were named at the frame's start, and only up to their first drop.

## Fix

If a column gains a key and drops it within one frame, the stream is reset as `Expired`. A key that is gained and kept still enters with its value at the frame's end, since no position goes back for a row that a column comes to name.

## Test

`a_forced_frame_does_not_skip_the_change_of_a_row_that_a_list_named_in_passing` in `crates/gateway/tests/gateway/frame_ends.rs` failed before the fix.

## Cost

The gateway has not followed that key, so it resets such a client even if the key's rows did not change. The checker's S6 allows exactly that reset, and only in a frame that is forced. `s6_allows_a_reset_for_a_row_that_a_column_named_in_passing_only_if_the_frame_is_forced` tests that it allows no more.

## Review

REVIEW
