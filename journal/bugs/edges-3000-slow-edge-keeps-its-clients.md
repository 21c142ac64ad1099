# edges-3000: An edge on a slow host keeps all its clients

**Status:** open

## How it showed

Among [400,000 players](../where-the-time-goes.md), three edges of 40 got about half of their cores. They held two thirds of the slowest 1% of views, and moved no client, although they had `--rebalance-to`.

## Cause

An edge moves clients only to one that has a quarter fewer clients and is a quarter less busy. That fills an edge which has restarted. Behind a least-connections balancer all edges have equally many, and an edge spends spare time on shorter turns, so all seem busy.

## Fix

There is none yet. Give edges spare cores, or stop the slow one.
By reasoning, edges should compare how long their frames wait, which was 76 ms on the worst and 5 on the median. A least-connections balancer would send the moved clients straight back, so it must be told too, as by a weight.

## Test

`an_edge_on_a_slow_host_gives_up_clients`, in `crates/edge/src/edge/rebalancing.rs`, is expected to fail.
