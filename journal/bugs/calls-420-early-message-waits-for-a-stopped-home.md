# calls-420: A message that is sent just after its row's home has stopped waits for that home

**Status:** open

## How it showed

This is part of the exception W4 to L3. A message that is sent in the first three seconds of the stop waits until the home is back, although its sender and its row are in healthy zones.
So does a row that is given to an owner in another zone, whenever it is sent. Nothing is lost.

## Cause

The message is already in the durable queue to the home. The sender cannot tell whether the home took it before it stopped, so sending it another way could deliver it twice, against C7.

## Fix

One attempt parked a copy of each unacknowledged message when its home was found to have stopped. The test then passed, but the row got the message a second time when the home came back, so it was not kept.

The sender cannot take the message back, because of these three histories: the home never got it, the home has logged it and will forward it when it is back, and the row has handled it but the home's acknowledgement was lost.
A plain message leaves no record at its row, so all three look the same to every running shard. The first needs the message sent again, and in the others that would deliver it twice.

A row that remembered only the copies could drop the original in the first two histories, but not the copy in the third. A home that forwarded a message only once its sender had seen the acknowledgement would rule the third out, but messages would then wait for a stopped sender.

So either each row would have to remember which messages it has taken, or a sender would have to find every row before it sends, which adds a round trip to every message and still fails if the row has just left.
A given row could be kept in its zone while the owner's home is stopped, as a message is parked, but it would then be seen apart from its owner there.

## Test

`a_message_that_was_sent_just_after_its_home_stopped_goes_round_it`, in `crates/node/tests/node/stopped_zones.rs`, which is expected to fail.

## Cost

None.
