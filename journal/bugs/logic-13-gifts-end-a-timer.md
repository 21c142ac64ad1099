# logic-13: Another player's gifts end a timer that sets itself again

**Status:** fixed

## How it showed

Once Ada had been given 36 MB, the timer of her egg was rejected, and never ran again.

## Cause

The timer left the books before its handler ran, so setting it again counted as growth of what Ada owned.

## Fix

The limit on ownership no longer applies to a timer's handler: see [logic-5](logic-5-limit-fails-a-reply.md).

## Test

In `crates/shard/tests/shard/completing.rs`: `a_timer_of_an_owned_row_sets_itself_again_however_much_its_owner_has_been_given`.

## Cost

None.

## Review

An independent review reran the case that first showed the bug on real processes, and it held. It tried no new variant.
