# logic-22: Messages stop going round a stopped home once 4 MiB wait for that zone

**Status:** partly fixed

## How it showed

Ada and Bob stood in healthy zones, and a stopped zone was only the home of Bob's key. After a third player had carried 5 MB into the stopped zone, Ada's calls that sent to Bob were refused as `Overloaded`. If that player sent 5 MB of messages there instead, her messages waited for the home (L3).

## Cause

`overloads` judged a message by the queue to its first hop, although it would be parked. And all parked messages had one allowance, which those for rows in the stopped zone filled for good.

## Fix

A message that would be parked does not count against the queue. Callers and handlers that have parked little may go beyond the allowance, which is the fix of [calls-10](calls-10-one-player-fills-the-parked-rows.md). So no player can stop another's messages.

What remains: once one caller has itself filled the allowance with messages for rows in the stopped zone, its further messages of that handler no longer go round. Ticks count as one caller.
The messages of rows that a search has not found could be moved to the queue, but a search never says for certain that a row is in the stopped zone. That has not been tried.

## Test

In `crates/shard/tests/shard/moves.rs`: `a_message_goes_round_a_stopped_home_although_the_queue_to_that_zone_is_full`, and `a_caller_whose_messages_wait_for_a_stopped_zone_can_still_send_round_it`, which is expected to fail.

## Cost

None.
