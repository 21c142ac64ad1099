# x-publish-returns-early: A subscription just after a publish can get rows from before its migration

**Status:** open

## How it showed

A developer (a model) saw it on real processes, in [the test of random publishes](../publishes-against-a-model.md). The rows are true at their frontier, and are replaced once the gateway has the new game. But M2 speaks of every subscription that is made since the publish.

## Cause

`zonedb publish` returns before the gateways have the game, which they get with their next ping.

## Test

There is none yet. The test of random publishes holds a subscription to the new rows only once its client has heard of the game.
