# calls-8: A snapshot after an exchange's answer lacks what its request wrote

**Status:** partly fixed

## How it showed

A player rang a bell in another zone with `ctx.ask`, was answered, and subscribed to the area around the bell. With 100 ms of delay from that zone, 20 of 20 snapshots showed the older count.

## Cause

The answer names only the exchange's last transaction, and the snapshot did not read that shard.

## Fix

The snapshot reads the shard of the answer ([queries-16](queries-16-snapshot-lacks-own-move.md)). That shard needs the one whose reply it took, so a consistent frontier has the request's write.

Needs are not transitive, so the write of a request that another request asked can still be missing. To cover it, each reply must carry the positions of the steps behind it, which changes a stored format. We have not tried that yet.

## Test

In `crates/gateway/tests/gateway/resuming.rs`: `a_snapshot_has_what_a_request_of_its_clients_call_wrote`.
The rest is shown by `a_snapshot_has_what_a_nested_request_of_its_clients_call_wrote` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

That of queries-16.

## Review

An independent review confirmed the remaining case. The snapshot shows the older value, and the nested request's write follows as a change.
