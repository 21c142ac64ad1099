# edges-3000: An edge on a slow host keeps all its clients

**Status:** fixed

## How it showed

Among [400,000 players](../where-the-time-goes.md), three edges of 40 got about half of their cores. They held two thirds of the slowest 1% of views, and moved no client, although they had `--rebalance-to`.

## Cause

An edge moves clients only to one that has a quarter fewer clients and is a quarter less busy. That fills an edge which has restarted. Behind a least-connections balancer all edges have equally many, and an edge spends spare time on shorter turns, so all seem busy.

## Fix

Edges report how often they are too slow for their frames, and one that stays so moves clients to those that are not. That needs `--rebalance-to` and a URL for each edge. See [slow edges](../slow-edges.md).

## Test

`an_edge_on_a_slow_host_gives_up_clients`, in `crates/edge/src/edge/rebalancing.rs`, and the tests in `crates/edge/src/edge/tests/slow.rs`.
