# access-505: Dozens of guests can fill a zone's room for messages that are set aside, and then slow its borders

**Status:** partly fixed

## How it showed

On the cores, with room for 64 MiB, twenty guests each made one call that sent 3.6 MB. Another caller's message then waited in the queue from a neighbour, and an honest player's row waited behind it.
The usual room is 256 MiB, and a call can send 8 MiB, so it takes 32 guests at least. It also takes a game that lets a call send that much to a handler that is slow or writes much. No shipped game does.
While the room is full, an honest caller who has any message set aside there is also refused its calls that send.

## Cause

A caller is refused only once its messages have been set aside, so each new guest's first calls get in whole. The queue between two zones is one queue.

## Fix

One attempt was built and undone. A zone that had used half its room told all nodes so, and every zone then let one caller's calls send 128 KiB in two seconds. To fill the room by calls then took some hundreds of guests.
But eighteen guests could now get honest large calls refused in the whole world, which was [access-852](access-852-crowded-zone-gets-calls-refused-everywhere.md). The attempt also did not limit what handlers send.

A second attempt, in `5ec46564` and `c630b0da`, sent a message without room back, and made a reply without room a dead letter. Both tests passed, but it broke C11 on real processes with no fault.
After 88 guests had filled the room, an honest call's request committed, and neither its `.replied()` nor its `.returned()` ran. Half an exchange is worse than a slow border, so that was undone too.

These were considered too:

- To run the message at once breaks its payer's order, which was access-504, and does not help if its function is throttled.
- To send it back breaks the promise that a throttled function's messages are not dropped.
- To allow each caller one call beyond that ration brings the bug back, since each guest needs only one.
- To ration only the calls in the crowded zone still refuses honest players there, and the guests can send from next door.
- More room only takes more guests, and more memory.

A new guest's first large call looks the same as an honest player's, so no rule refuses only the guests. The third attempt, which is kept, delays where the first refused (`crates/shard/src/txn/crowding.rs`).

- A zone whose room is full is *crowded*, and has as much again in reserve. A caller with under 256 KiB set aside is refused nothing.
- A call in that zone is refused if it sends over 256 KiB, and a handler or timer that does so waits.
- Every other zone sets aside what one caller sends that way beyond 256 KiB a second, or once the crowded zone holds that much of that caller's. So the queue between them stays open.

On real processes, 52 players each sent 7 MB to a slow handler in the next zone. A bystander's 20 crossings of that border then all committed, where 17 had been refused.

Three ways round the ration were closed later:

- Messages that a row pays for, such as a timer's or a tick's, are rationed too. A crowded zone names the rows that have had their part, as it does the callers.
- `onConnect` and `onDisconnect` may send no more than other runs.
- What a zone has held back takes at most half of the queue when it is let go. It used to enter all at once, when the crowd thinned or the zone got a new writer.

**What is left.** About a thousand guests can fill the reserve too. So can fewer, if their zone does not hear of the crowd: before `zonedb finalize`, or while the two nodes cannot exchange their quotas.
By reading, so can about 150, if the receiving row's home is a third zone. That zone holds their messages back until its room is full, and the guests' zone cannot know where the row is.

Every room is finite, and a zone can refuse no committed message, so enough new guests fill any room. The border would stay open only if rows had a queue of their own. Receipts, cuts and restores all rest on there being one, so that was not tried.

## Test

In `crates/shard/tests/shard/waiting.rs`, `calls_that_send_much_do_not_fill_the_room_for_messages_that_are_set_aside` fills the room by calls, also from the bystander's own zone,
and `callers_who_fill_the_room_for_messages_that_are_set_aside_close_no_border` fills it through a handler. `nor_do_callers_who_fill_the_reserve_too` is expected to fail.
`crowds.rs` covers rows that pay and what is let go, and `every_quota.rs` covers the hooks.

## Cost

A zone can hold 512 MiB set aside, not 256. In a crowded zone an honest run cannot send over 256 KiB either, and a request or ordered message whose handler does so is sent back. By reading, a player whose `onConnect` does so is kept out until the crowd has thinned. Two more kinds of news between nodes, from cluster version 2 on.

## Release 0.5

No cluster runs at version 1 any more, so what is said above of release 0.3 and of the time before a finalizing no longer applies.
