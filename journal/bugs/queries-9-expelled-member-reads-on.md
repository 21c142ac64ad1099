# queries-9: An expelled member reads on while its gateway cannot hear the shard of its row

**Status:** fixed

## How it showed

A gateway was cut off from the shard of a player's row. The player was expelled, and five seconds later it read what the guild said.

## Cause

The guild's shard went on in the player's frontier while the shard of the aiming row stood still, and nothing bounded the time.

## Fix

Once the feed of an aiming row's shard has been failing for 1 s, the stream makes no frames until that feed is back. It then catches up through the expulsion like any stream that is behind.
A shorter lag is allowed, since no order is promised between shards.

## Test

`a_member_hears_nothing_while_its_gateway_cannot_tell_whether_it_still_is_one` in `crates/gateway/tests/gateway/resuming.rs`.

## Cost

All the queries of such a stream wait while that shard is stopped. Those of other shards used to go on.

## Review

An independent review reran the case that first showed the bug on real processes, and it held. It tried no new variant.
