# x-short-pause: A node that was paused briefly counted a restarted gateway twice

**Status:** fixed

## How it showed

A developer (a model) suspected it by reading, and a unit test showed it. If a gateway restarted while a node was paused for under 2 s, that node missed a gateway for five minutes, which fails `zonedb status --check`.

## Cause

The node read the messages of both processes at one instant, and concluded that they had run at once. It doubted messages only after a silence of over 2 s.

## Fix

The time of a message counts only once another has come from the same process half a second later. That replaces the rule for silences.

## Test

`a_node_that_is_paused_briefly_does_not_count_a_restarted_gateway_twice`, in `crates/node/src/gateway_roster.rs`.

## Cost

Two gateways that run beside each other for less than about a second may count as one.
