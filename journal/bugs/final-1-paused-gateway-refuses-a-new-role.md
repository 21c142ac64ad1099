# final-1: A gateway that has missed a publish refuses a role that the publish has allowed

**Status:** open

## How it showed

An independent tester of the last fixes (a model) found it on real processes. A gateway was paused while a publish opened a call and a query to a second role. After `zonedb publish` had returned, a connected client with that role sent both, and the gateway refused both as `unauthorized` when it woke up.

It showed in all of four runs. It did not show without the pause, nor on `e4643268`.

M2 says that at such a gateway a call which its game does not take waits for the nodes' word, or is refused as `Unavailable`. A1 says that a gateway applies the rules of the newest game that it has heard of, so the two disagree. The refusal has no effect, but its code does not suggest trying again.

## Cause

`may_need_later_game`, in `crates/gateway/src/connection/unfit.rs`, has held no message that lacks a role since `14eee673`. That was deliberate, and [surge-2](surge-2-paused-gateway-serves-unmigrated-rows.md) has the reason: holding them broke C8.

## What was tried

Only that earlier wait. A gateway that is unsure of its game could instead refuse at once as `Unavailable`. A client that truly lacks the role would then get that code too.

## Test

`testing/known-bugs/final/1_paused_gateway_refuses_a_new_role.py` is expected to fail.
