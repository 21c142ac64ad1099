# access-320: After a world is put back to a copy, a token that is ahead of the log gets no answer at an edge

**Status:** fixed

## How it showed

A world was put back to an earlier copy of its folder, and a player resumed through an edge before the zone had reached its token's position again. It got no frame and no error in 30 s (S7).

## Cause

The gateway could not tell such a token from one that is ahead of a lagging mirror, so it waited, and then had the edge attach the client again.

## Fix

If a connection waits for a healthy mirror to reach what its client has seen, and is over a second old, the gateway asks the shard's writer for its head, once (`Ask::Head`). The answer is a new transaction, so it follows every position that the client can truly have seen. A token beyond it is reset with `BadToken`, and the floors and answers that came with it are then dropped too.
A client with such floors and no such token is still told `Unavailable`. The first version dropped its floors as well, and so sent it back behind them without a reset.

## Test

`a_token_that_is_ahead_of_the_log_gets_a_snapshot_whatever_its_floors` and `a_token_that_is_only_ahead_of_the_gateways_feed_is_not_reset` in `crates/gateway/tests/gateway/resuming.rs`.

## Cost

A new request between servers, and one empty transaction for each connection and shard that waits in this way.
