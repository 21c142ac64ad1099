# access-505: Dozens of guests can fill a zone's room for messages that are set aside, and then slow its borders

**Status:** fixed

## How it showed

On the cores, with room for 64 MiB, twenty guests each made one call that sent 3.6 MB. Another caller's message then waited in the queue from a neighbour, and an honest player's row waited behind it.
The usual room is 256 MiB, and a call can send 8 MiB, so it takes 32 guests at least. It also takes a game that lets a call send that much to a handler that is slow or writes much. No shipped game does.
While the room is full, an honest caller who has any message set aside there is also refused its calls that send.

## Cause

A caller is refused only once its messages have been set aside, so each new guest's first calls get in whole. The queue between two zones is one queue.

## Fix

No message waits in its queue for room any more. Once the room is full, one that would be set aside goes back if its payer has over a thousandth of the room. Other payers may fill it to twice its size, and then theirs go back too.
A returned message has not run, so it overtakes nothing ([access-504](access-504-a-message-overtakes-those-set-aside.md)). A caller who has under a thousandth is refused no call.

A reply or a returned message cannot go back, and losing it could lose a refund. So it is set aside unless both limits have been passed, and only then becomes a dead letter. Without that bound, a `.returned()` that sends again could grow the room for ever.
A message whose sender is in the same zone has the same limits, since to send it back would log it twice and free no room.
An ordered message whose predecessor is set aside waits with its row, as any early one does.

An earlier attempt was built and undone. A zone that had used half its room told all nodes so, and every zone then let one caller's calls send 128 KiB in two seconds. To fill the room by calls then took some hundreds of guests.
But eighteen guests could now get honest large calls refused in the whole world, which was [access-852](access-852-crowded-zone-gets-calls-refused-everywhere.md). The attempt also did not limit what handlers send.

These were considered too:

- To run the message at once breaks its payer's order, which was access-504, and does not help if its function is throttled.
- To allow each caller one call beyond that ration brings the bug back, since each guest needs only one.
- To ration only the calls in the crowded zone still refuses honest players there, and the guests can send from next door.
- More room only takes more guests, and more memory.

A new guest's first large call looks the same as an honest player's, so no rule that refuses only the guests has been found.

## Test

These are in `crates/shard/tests/shard/waiting.rs`:

- `calls_that_fill_the_room_for_messages_that_are_set_aside_hold_up_no_bystander`
- `callers_who_fill_the_room_for_messages_that_are_set_aside_close_no_border`
- `a_message_without_room_goes_back_and_overtakes_nothing`
- `messages_that_cannot_leave_fill_the_room_to_twice_its_size_and_then_become_dead_letters`

## Cost

A throttled handler no longer gets every message. Guests who fill the room twice over get an honest message sent back, but only one that would have been set aside. The room can take 512 MiB, and beyond that a thousandth of 256 MiB of each payer's replies.
