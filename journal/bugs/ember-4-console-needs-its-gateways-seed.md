# ember-4: The console's first opening needs the node that its gateway joined

**Status:** fixed
**Class:** other broken promise

## How it showed

It was found on real processes by an independent tester of healing (a model). A gateway's `--join` named one node, which hung or died. A console that was first opened then got 503 for every request, while the gateway committed its players' calls. It failed in 4 runs of 4, and in release 0.5. It is the rest of [panel-2](panel-2-reads-begin-at-a-hung-node.md).

## Cause

`Console::operator` made its `Operator` at the first request, from the seeds alone.

## Fix

The gateway's hub keeps a copy of the map for the console whenever the nodes change, and the console's `Operator` begins with that. One that was made before the gateway had a map is replaced.

## Test

`it_first_opens_while_the_only_node_that_its_gateway_joined_hangs` in the cluster tests' `console`.

## Cost

One more copy of the map in each gateway process.
