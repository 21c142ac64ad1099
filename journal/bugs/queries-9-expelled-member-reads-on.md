# queries-9: An expelled member reads on while its gateway cannot hear the shard of its row

**Status:** fixed

## How it showed

A gateway was cut off from the shard of a player's row. The player was expelled, and five seconds later it read what the guild said.

## Cause

The guild's shard went on in the player's frontier while the shard of the aiming row stood still, and nothing bounded the time.

## Fix

No frame passes a time up to which one of its zones has not been heard ([exact cuts](../exact-cuts.md)).
The first fix stopped the stream only once the feed had been failing for 1 s. That missed a feed that is merely slow, which became [record-1](record-1-expelled-member-reads-on-over-a-slow-link.md).

## Test

`a_member_hears_nothing_while_its_gateway_cannot_tell_whether_it_still_is_one` in `crates/gateway/tests/gateway/resuming.rs`.

## Cost

All the queries of such a stream wait while that shard is stopped. Those of other shards used to go on.

## Review

An independent review reran the case that first showed the bug on real processes, and it held. It tried no new variant.
