# logic-22: Messages stop going round a stopped home once 4 MiB wait for that zone

**Status:** partly fixed

## How it showed

Ada and Bob stood in healthy zones, and a stopped zone was only the home of Bob's key. After a third player had carried 5 MB into the stopped zone, Ada's calls that sent to Bob were refused as `Overloaded`. If that player sent 5 MB of messages there instead, her messages waited for the home (L3).

## Cause

`overloads` judged a message by the queue to its first hop, although it would be parked. And all parked messages had one allowance, which those for rows in the stopped zone filled for good.

## Fix

A message that would be parked does not count against the queue. Callers and handlers that have parked little may go beyond the allowance, which is the fix of [calls-10](calls-10-one-player-fills-the-parked-rows.md). So no player can stop another's messages.

A row for which little is parked may go beyond the allowance too, up to twice its size. What fills the allowance is for rows that no search finds, so the same caller or tick still reaches the rows in healthy zones.

While over half of the 4,096 places for rows are taken, a row that has not been found for 30 s gives up its place. Its messages join the queue to the stopped zone, as long as that has under 64 MiB.

What remains: once messages wait for 4,096 different rows that are in the stopped zone or do not exist, the callers who sent many of them reach no further row until then. Ticks count as one caller.
A sender cannot know before it commits whether a row will be found, so with any bound on what it parks, some message goes into the queue. A call could be refused until its row has been found, but a tick or a handler cannot.

## Test

In `crates/shard/tests/shard/moves.rs`: `a_message_goes_round_a_stopped_home_although_the_queue_to_that_zone_is_full`, `a_caller_whose_messages_wait_for_a_stopped_zone_can_still_send_round_it` and `a_caller_who_keeps_sending_to_many_rows_in_a_stopped_zone_can_still_send_round_it`.
`rows_that_no_search_finds_make_room_for_others` covers the places that are given up.
`a_caller_whose_messages_wait_for_thousands_of_rows_can_still_send_round_a_stopped_zone` is expected to fail.

## Cost

One caller can have 8 MiB parked in a zone, not 4 MiB. A message that has given up its place waits for the home, even if its row was only in another stopped zone, or its node had over 19,200 rows to ask for.

## Review

An independent review read the sharing of room by row, and found that it stays within twice the usual room and adds no rows. It made no runs of its own.
