# checks-7: The check of L4 took a shard for reachable while its writer was a twin

**Status:** fixed

## How it showed

In two simulated runs, a replaced node's old process stayed the writer of a player's shard. No gateway could run `onAdmit`, and the check blamed the edge for closing the client.

## Cause

The simulator lets no gateway reach a twin, but did not count the twin's node as troubled.

## Fix

A node counts as troubled while its twin runs. The simulator still never lets a gateway reach a twin.

## Test

`a_node_counts_as_troubled_for_as_long_as_its_twin_runs`.

## Cost

For the shards of that node, L4 is not judged meanwhile in the cases that need the player's own shard, even if the twin is not their writer.

## Review

An independent review found the check weaker than L4 in just the case under Cost, which comes from the simulator's model of a twin. It is unchanged for every other node and time.
