# promises-506: A throttled function's timers and messages no longer keep their order among different payers

**Status:** open

## How it showed

The game API of `501c02f` said of a throttled function's timers and messages: "They keep their order, so the zone's later timers wait behind such a timer, and the later messages and arriving rows from one zone wait behind such a message from there."
Since the fixes of access-4 and access-5 that holds only for each payer. It is a weaker promise. Two plain messages from one row to another can now change places though neither row moves, if different callers led to them.

## Cause

That sentence and "one player cannot stop a zone" contradict each other. If a guest has 300 slow messages waiting and an honest player's comes after them, then the honest one either waits for all 300, which is access-4, or overtakes them.

## Fix

It cannot be restored in full, for that reason, so the game API records it as the price of fixing access-4. Two narrower orders were considered, and each lets a guest hold up honest players again:

- Among the runs of one function: the guest need only use the handler that honest players use.
- Between one sender and one receiver: the guest need only go through a row that relays for everybody, such as a guild or a market.

These orders still hold: each payer's messages, the timers of one row, and the messages of `.ordered()` handlers from one row to another, whoever pays. A game that needs the second of the orders above must use `.ordered()`.

## Test

`one_callers_slow_messages_hold_up_neither_the_rows_nor_the_messages_of_others` (node) shows the overtaking that is wanted. `a_callers_messages_keep_their_order_when_there_is_no_room_to_set_more_aside` (shard) checks one payer's order.
`a_throttled_functions_messages_keep_their_order_among_callers` (shard) asks for the old order, and is expected to fail.

## Cost

A game that relied on the order of plain messages between two rows that never move must mark their handlers `.ordered()`.
