# lease-1: Nodes that were cut off with a gateway vouched for the game from before a publish

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) cut two of five machines and a gateway off, and `zonedb publish` reported success. Two seconds later a new subscription at that gateway got an unmigrated value, against M2.

## Cause

The two machines had one zone's majority. So they knew of a leader, and their word renewed [the gateway's lease](surge-2-paused-gateway-serves-unmigrated-rows.md).

## Fix

That side cannot tell a partition from the death of the directory's machines, in which case it must go on (L3). Only the command knows of the publish.
So a publish does not succeed while the nodes that do not answer have a majority of some shard. After 30 s it fails, and says that the game is published, but that those nodes and their gateways may have the earlier one.
Until the partition ends, they do serve that game. Any smaller group of nodes knows of no leader, and vouches for nothing.

## Test

`a_publish_does_not_succeed_while_the_nodes_that_are_away_could_run_a_zone` in the cluster's `publishing`.

## Cost

While a shard has lost most of its nodes, each publish takes effect as before, but its command fails after 30 s. With `--replicas 1`, one absent node is enough.
