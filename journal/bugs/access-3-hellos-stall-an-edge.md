# access-3: A stranger with no credential could freeze an edge for many seconds

**Status:** fixed

## How it showed

250 JSON hellos of 600 KB, each with 65,536 subscriptions in a made-up token, held back their last bytes. Those 250 bytes took the edge from 0.3 to 2.8 GiB, and an honest call waited 7 to 9 s.

## Cause

Every subscription was copied into a map before any limit was checked, and a closing socket kept that map for 5 s. A turn was budgeted by the bytes that it read, and not by the messages that they completed.

## Fix

A token with more than 1,024 subscriptions, 16 times what a connection may have, is refused while it is decoded. A closing socket drops its JSON state. A turn is charged the whole length of each message that it decodes.

## Test

`a_token_with_far_more_subscriptions_than_any_connection_has_is_not_decoded` in `protocol`, and `a_turn_decodes_only_one_of_many_long_messages_whose_last_bytes_come_together` in `zonedb`.

## Cost

None.

## Review

An independent review sent the largest JSON token that fits, and found that its floors had no limit (access-250).
