# queries-2471: A forced frame skipped the changes of a key that a list named in passing

**Status:** fixed

## How it showed

An independent tester put a true position into a token's floors, which forced one frame past several changes of a list. If the list gained a key, that key's row changed, and the list dropped it again, the client got neither the change nor a reset (S2).

## Cause

The fix of [queries-2390](queries-2390-forced-frame-skips-a-change-between-two-of-a-list.md) looked only at the keys that were named at the frame's start, and only up to their first drop.

## Fix

If a column gains a key and drops it within one frame, the stream is reset as `Expired`. 
A key that is gained and kept still enters with its value at the frame's end, without the changes in between. Resetting at every gain would end that too, but would reset far more honest clients, and was not built.

## Test

`a_forced_frame_does_not_skip_the_change_of_a_row_that_a_list_named_in_passing` in `crates/gateway/tests/gateway/frame_ends.rs` failed before the fix. `a_forced_frame_does_not_skip_the_changes_of_a_row_that_a_list_has_gained` is expected to fail.

## Cost

The gateway has not followed that key, so it resets such a client even if the key's rows did not change. Honest clients that edited a list without waiting, and kept reconnecting, met it in 1 of 5,230 resumes, against none of 5,220 before. The checker's S6 was widened to allow that reset, and only in a frame that is forced. `s6_allows_a_reset_for_a_row_that_a_column_named_in_passing_only_if_the_frame_is_forced` tests those limits.

## Review

An independent tester found that three of the script's four cases now reset, and found no reset of a frame that was not forced. That tester judged the wider check acceptable, though it does not require the gain and the drop to be in one frame.

## How it ended

[The new definition of a frame](../frame-definition.md) replaced the code that is described above. A select follows a key from the transaction that names it to the one that drops it, however long the frame is. No such frame is a reset any more. The tests above now ask for the very changes, and `a_forced_frame_does_not_skip_the_changes_of_a_row_that_a_list_has_gained` passes.
