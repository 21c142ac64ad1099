# door-6: A gateway whose clock is behind commits calls over HTTP with an expired JWT

**Status:** fixed

## How it showed

An independent tester of access (a model) set a gateway's clock back by two hours. A JWT that had expired an hour before got `committed`.

## Cause

The JWT library judged `exp` and `nbf` by the machine's clock, and only WebSockets had a second check, of `exp`.

## Fix

The library's checks of time are off. `Validity::check` judges both claims on both paths, by the nodes' time alone. So a gateway's clock that is ahead no longer ends connections either.

## Test

`a_jwts_times_are_judged_by_the_nodes_clock_alone` in `crates/server/src/gateway/sign_in/mod.rs`. `a_jwt_expires_through_an_edge_also_after_a_move` in `crates/zonedb/tests/cluster/edges/clients.rs` used to make its JWT expire by setting the gateway's clock ahead. It now waits for the real expiry, and checks that this clock does not hasten it.

## Cost

An expired request over HTTP now reaches a gateway's thread before it is refused.
