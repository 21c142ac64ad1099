# access-4: One burst of requests from a guest closes a zone's border for a minute

**Status:** fixed

## How it showed

A guest sent 4,000 calls, each of which asked for a search of 3,000 rows in the next zone. An honest player who then crossed that border was in transit for 56 to 59 s.

## Cause

A handler's time was charged to no caller, and arriving rows waited behind its message in the one queue between two zones. Timers waited for each other in the same way.

## Fix

A message or a timer that has to wait is set aside with its payer's others, and the queue goes on. A caller who has 4 MiB set aside can send no more ([Who pays](../who-pays.md)).

## Test

In `crates/node/tests/node/payers.rs`: `one_callers_slow_messages_hold_up_neither_the_rows_nor_the_messages_of_others`, `one_callers_slow_timers_do_not_hold_up_those_of_others` and `a_caller_whose_messages_pile_up_in_another_zone_can_send_no_more_until_they_have_run`.

In `crates/shard/tests/shard/waiting.rs`: `messages_and_timers_that_have_been_set_aside_run_once_after_a_failover_and_a_move`.

## Cost

A message that is set aside takes one more transaction, and plain messages of different callers can overtake each other. Logs and checkpoints have two new records, and nodes have a new message.

## Review

An independent review kept 3,000 slow messages and timers set aside on real processes, and then moved their rows, killed a node, killed all the nodes and restored the backup. Each ran exactly once, in the restored world too, and the messages kept their order.
A folder that `501c02f` left with 2,900 of them pending opened, and they all ran once. The review found access-503, access-504 and access-505, and that a promise of order is weaker (promises-506).
