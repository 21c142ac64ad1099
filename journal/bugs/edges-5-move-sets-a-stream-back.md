# edges-5: A move between gateways with different signing secrets could set a stream back in time

**Status:** fixed

## How it showed

An edge moved a client to a gateway that could not open its token, and whose mirror was late. On one connection the frontier went from position 12 to 2, with the reason `Redefined`.

## Cause

A gateway ignores the frontier of a token that it cannot open, and the edge's floors left out the frontier's shards. The edge renamed every `BadToken` of its own tokens to `Redefined`.

## Fix

The edge sends a frontier that it knows to be true as floors too. It says `Redefined` only if the new gateway could open the token, and otherwise `Expired`.

The client still gets a snapshot at such a move, as the manual then said. Gateways do not yet open tokens with every listed secret.

## Test

`a_gateway_that_cannot_open_the_edges_token_is_still_held_to_its_positions` in `edge`.

## Cost

A move's `Hello` is a few bytes longer for each shard of the frontier.

## Review

An independent review read how the gateway uses a floor for a shard that is in the token's frontier too. It matters only once that shard joins again, and is then no later than what the gateway itself has sent.
