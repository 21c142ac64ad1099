# hooks-570: In a game with `onAdmit`, an edge closed a new client after one slow gateway, although another was usable

**Status:** fixed

## How it showed

One of 100 seeds of `--focus leases` broke L4. The nodes' links to one gateway were slow, so it refused a new client's early calls and turned the client away. The edge closed the connection.

## Cause

The fix of [hooks-430](hooks-430-unadmitted-calls-are-not-refused.md) took every such refusal for a stopped zone, and tried no other gateway.

## Fix

The edge tries another gateway until 1.75 s after the client came to the first. It holds the client's further calls meanwhile. If no `Welcome` has come by then, it refuses them all and closes the connection, within the two seconds of C8.

## Test

`a_client_whose_calls_were_refused_keeps_its_connection_if_a_second_gateway_admits_it` (edge). The test of hooks-430 now expects the refusals after 1.8 s, and no longer after 1.5 s. It also checks that a held call is refused.

## Cost

While a player's zone is stopped, its early calls are refused up to 300 ms later. The second gateway has only about 200 ms to run `onAdmit`. If it needs longer, C8 comes first and the client reconnects.
