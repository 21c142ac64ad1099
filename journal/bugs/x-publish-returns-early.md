# x-publish-returns-early: A subscription just after a publish can get rows from before its migration

**Status:** fixed, with [surge-2](surge-2-paused-gateway-serves-unmigrated-rows.md)

## How it showed

A developer (a model) saw it on real processes, in [the test of random publishes](../publishes-against-a-model.md). The rows are true at their frontier, and are replaced once the gateway has the new game. But M2 speaks of every subscription that is made since the publish.

An independent tester of clients (a model) saw new calls and queries refused as unknown for the same reason (plugs-11).

## Cause

`zonedb publish` returns before the gateways have the game, which they get with their next ping.

## Fix

Each gateway tells the directory which game it has, at once and then every second. A publish waits for every gateway that has reported within 2.5 s, as it does for every node that answers.
That also covers new calls, queries and roles. A round trip before each snapshot would have covered only migrations, and slowed every subscription.

A gateway that has been silent for longer is not waited for, nor is any until an upgrade from release 0.3 is finalized. The fix of surge-2 covers those.

## Test

`a_publish_returns_only_once_the_gateways_have_its_game` in the cluster's `publishing`.

## Cost

A new message and a new order, at cluster version 2. A publish waits for a ping, or for up to 2.5 s just after a gateway has died.
