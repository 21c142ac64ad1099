# access-505: Dozens of guests can fill a zone's room for messages that are set aside, and then slow its borders

**Status:** partly fixed

## How it showed

On the cores, with room for 64 MiB, twenty guests each made one call that sent 3.6 MB. Another caller's message then waited in the queue from a neighbour, and an honest player's row waited behind it.
The usual room is 256 MiB, and a call can send 8 MiB, so it takes 32 guests at least. It also takes a game that lets a call send that much to a handler that is slow or writes much. No shipped game does.

## Cause

A caller is refused only once its messages have been set aside, so each new guest's first calls get in whole. The queue between two zones is one queue.

## Fix

A zone that has used half its room tells all nodes so. Every zone then lets one caller's calls send 128 KiB in two seconds, and a caller who has more than that set aside in the crowded zone may send no more.
The other half of the room then takes some hundreds of guests.

These were considered too:

- To run the message at once breaks its payer's order, which was access-504, and does not help if its function is throttled.
- To send it back breaks the promise that a throttled function's messages are not dropped.
- More room only takes more guests, and more memory.

What is left: those hundreds, and a game whose handlers send megabytes. A handler cannot be refused as a call can, and to fail it would send its message back because of what others have done.

## Test

In `crates/shard/tests/shard/waiting.rs`: `calls_that_send_much_do_not_fill_the_room_for_messages_that_are_set_aside`.
`callers_who_fill_the_room_for_messages_that_are_set_aside_close_no_border` now fills the room through a handler, and is expected to fail.

## Cost

While one zone is crowded, an honest call that sends over 128 KiB is refused in every zone, since its sender cannot know where a message will end. Sixteen guests can bring that about in such a game.
