# calls-8: A snapshot after an exchange's answer lacks what its request wrote

**Status:** fixed

## How it showed

A player rang a bell in another zone with `ctx.ask`, was answered, and subscribed to the area around the bell. With 100 ms of delay from that zone, 20 of 20 snapshots showed the older count.

## Cause

The answer names only the exchange's last transaction, and the snapshot did not read that shard.

## Fix

The snapshot reads the shard of the answer ([queries-16](queries-16-snapshot-lacks-own-move.md)). An exchange's messages carry the positions of its earlier steps, and the transaction that takes a reply needs them all. So a consistent frontier has every request's write, however the requests were nested.
A row that a request has sent on to a third zone is [calls-440](calls-440-snapshot-lacks-row-that-request-sent.md).

## Test

`a_snapshot_has_what_a_request_of_its_clients_call_wrote` in `crates/gateway/tests/gateway/resuming.rs`, and `the_transaction_of_an_answer_needs_every_step_of_nested_requests` in `crates/shard/tests/shard/exchanges.rs`.

## Cost

That of queries-16. An exchange's stored messages grow by about 6 bytes for each zone that it has been in. Older ones are still read.

## Review

An independent review read the fix and built on it for calls-440. It found no fault in it.
