# logic-5: The guide's trade loses gold if the proposer owns nearly 32 MiB

**Status:** fixed

## How it showed

A third player sent Ada 578 offers. When Bob accepted her trade, 50 of their 200 gold vanished, and an item stayed in escrow.

## Cause

The limit on what a row owns rejected the `.replied()` that hands the item over, after the other side had committed. The limits on a transaction's size, on a queue's length, on dead letters and on ordered messages could do the same, to timers too.

## Fix

One rule, in `crates/shard/src/completing.rs`, covers replies, returned messages, timers and hooks. The limits on ownership and on a transaction's size do not apply to them.
At the limits on queues they are blocked: the run takes no effect, and is made again twice a second. Letting them past those limits would have left the queue to a stopped zone without a bound.
The index of owners is now by table as well, so a stranger's offers do not slow `ownedBy` for items.

A timer whose handler a publish has removed, or whose arguments no longer fit, is kept as a dead letter. A timer whose handler throws is not, because games use `ctx.reject` to end a timer that has nothing left to do.

A step can still go beyond the limits of a single run by its own work. For a search that others have made large, see [logic-204](logic-204-stuffed-table-fails-a-reply.md).

## Test

In `crates/shard/tests/shard/completing.rs`: `a_completing_step_may_give_to_a_row_that_owns_too_much`, `a_timer_moves_several_rows_however_much_they_own`, `a_completing_step_waits_for_room_in_a_queue`,
`a_timer_waits_while_its_zone_is_full_of_dead_letters` and `a_timer_whose_handler_a_publish_has_broken_is_kept_as_a_dead_letter`. In the simulator: `it_finds_a_limit_that_fails_a_reply`.

## Cost

A game's timers and replies can now make a row own more than 32 MiB, as gifts always could.

## Review

An independent review attacked the steps that wait, on the cores. It found and fixed [logic-200](logic-200-waiting-messages-grow-without-bound.md) and [hooks-201](hooks-201-hooks-pass-the-limits.md), and partly fixed [logic-204](logic-204-stuffed-table-fails-a-reply.md).
