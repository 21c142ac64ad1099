# x-slow-own-gateway: An edge that left a slow gateway twice took it for broken

**Status:** fixed

## How it showed

In a developer's (a model) sweep, `zonedb-sim --focus moves --seed 61700187` broke L4. A gateway's own port refused a client as "cut off from the cluster", although that gateway was ready. The other gateways were restarting or out of reach.

## Cause

An edge starts a channel again to take its clients off a slow gateway. It did so twice in 100 ms, and two restarts within 200 ms mark a link as flapping, which makes its gateway unusable.

## Fix

A restart that the edge has chosen because a gateway is slow does not count as a break of the link.

## Test

`a_gateway_that_is_left_twice_for_being_slow_stays_usable`, in `crates/edge/src/gateways.rs`. The seed passes with this change alone.
