# access-505: Dozens of guests can fill a zone's room for messages that are set aside, and then slow its borders

**Status:** open

## How it showed

On the cores, with room for 64 MiB, twenty guests each made one call that sent 3.6 MB. Another caller's message then waited in the queue from a neighbour, and an honest player's row waited behind it.
The usual room is 256 MiB, and a call can send 8 MiB, so it takes 32 guests at least. It also takes a game that lets a call send that much to a handler that is slow or writes much. No shipped game does.

## Cause

A caller is refused only once its messages have been set aside, so each new guest's first calls get in whole. The queue between two zones is one queue.

## Fix

None has been built. These were considered:

- To run the message at once breaks its payer's order, which was access-504, and does not help if its function is throttled.
- To send it back breaks the promise that a throttled function's messages are not dropped.
- More room only takes more guests, and more memory.

What is left to try is to tell every zone that this one is nearly full, and there to limit what one caller may send it.

## Test

`callers_who_fill_the_room_for_messages_that_are_set_aside_close_no_border` in `crates/shard/tests/shard/waiting.rs` is expected to fail.

## Cost

None.
