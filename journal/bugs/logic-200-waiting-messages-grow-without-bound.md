# logic-200: Messages that multiply as they come back take a zone's memory without bound

**Status:** fixed

## How it showed

A `.returned()` sent two failing messages for each one that came back. With a limit of 64 MiB on the queue, the zone had grown to 189 MiB when the test ended, and nothing would have stopped it.

## Cause

The fix of [logic-5](logic-5-limit-fails-a-reply.md) makes such a step wait when the queue is full. Each one that waited left room in the queue for another, and nothing bounded those that waited.

## Fix

Once a zone's waiting messages take as much as a queue may, a blocked step becomes a dead letter if its own caller and handler account for over a thousandth of them. The bound on dead letters then stops that source.
Others' steps still wait. Counting the waiting messages as part of the queue would have blocked every sender in the zone for good.

## Test

In `crates/shard/tests/shard/waiting.rs`: `messages_that_multiply_as_they_come_back_take_bounded_memory`.

## Cost

Such a game leaves up to 256 MiB of waiting messages in the zone, beside its dead letters, until it is mended and those are cleared. Each further caller and handler can add 256 KiB.

## Review

An independent review let messages multiply through two handlers and their `.returned()`s, in three ways. Each time the zone stopped growing at 128 MiB, twice the queue's limit.
