# access-504: A message overtakes its caller's earlier ones when there is no room to set it aside

**Status:** fixed

## How it showed

In a zone that had set aside all that it may, a row that stood still took one caller's messages in the order 1, 3, 2. It was found by attacking the fix of access-5.

## Cause

Without room a message counted as having no payer, so it ran at once unless its function was throttled.

## Fix

It waits in its queue while its payer has messages that are set aside, as the documents said.

## Test

`a_callers_messages_keep_their_order_when_there_is_no_room_to_set_more_aside` in `crates/shard/tests/shard/waiting.rs`.

## Cost

What is behind it in that queue waits too, until one message that was set aside has run. See access-505.

## Review

An independent review failed the zone over while its room was full and the third message was waiting. The three still ran once each, in order.
