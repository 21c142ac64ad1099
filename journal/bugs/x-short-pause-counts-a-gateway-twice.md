# x-short-pause: A node that was paused briefly counted a restarted gateway twice

**Status:** fixed

## How it showed

A developer (a model) suspected it by reading, and a unit test showed it. If a gateway restarted while a node was paused for under 2 s, that node missed a gateway for five minutes, which fails `zonedb status --check`.

## Cause

The node read the messages of both processes at one instant, and concluded that they had run at once. It doubted messages only after a silence of over 2 s.

## Fix

A message that ends a silence of half a second counts only once another has come from the same process half a second later.
A first version asked that of every message. It overlooked a gateway that had run for under a second, so `the_check_fails_before_the_last_gateway_is_gone` failed now and then.

## Test

`a_node_that_is_paused_briefly_does_not_count_a_restarted_gateway_twice`, in `crates/node/src/gateway_roster.rs`. `a_gateway_that_has_run_beside_another_for_a_moment_is_missed` is beside it.

## Cost

A node that hears a gateway only now and then learns half a second or more late that it has run.
