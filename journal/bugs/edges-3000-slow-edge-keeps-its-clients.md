# edges-3000: An edge on a slow host keeps all its clients

**Status:** fixed

## How it showed

Among [400,000 players](../where-the-time-goes.md), three edges of 40 got about half of their cores. They held two thirds of the slowest 1% of views, and moved no client, although they had `--rebalance-to`.

## Cause

An edge moves clients only to one that has a quarter fewer clients and is a quarter less busy. That fills an edge which has restarted. Behind a least-connections balancer all edges have equally many, and an edge spends spare time on shorter turns, so all seem busy.

## Fix

Edges report how often they are too slow for their frames, and one that stays so moves clients to those that are not. That needs `--rebalance-to`. See [slow edges](../slow-edges.md).

Behind one balancer, a late thread sends 16 clients to the balancer's URL. It doubles that every two seconds while its process's share of the clients stays down, and otherwise backs off. It sends none unless two thirds of the others are prompt.
**A balancer that goes by connections or addresses still sends them straight back,** so there the slow edge keeps its clients.

On one busy machine, three edges had 4,500 players, and HAProxy took redirected clients in turn. A slowed edge was stopped for about 10 ms in every 12. No run reset a stream or broke a promise.

| | Clients moved | View p99 in the first and the last five of 40 s, ms |
|---|--:|---|
| One edge slowed, before | 0 and not counted | 391 to 303, and 371 to 545 |
| One edge slowed, after | 837 and 1,052 | 412 to 145, and 340 to 208 |
| All three slowed, after | 0 | 1,028 to 926 |

HAProxy's `leastconn` moved 682, but it had seen none of the first connections, so that run shows nothing of such a balancer. Only the tests do.

## Test

`an_edge_on_a_slow_host_gives_up_clients` and the tests of balancers, in `crates/edge/src/edge/rebalancing.rs`, and the tests in `crates/edge/src/edge/tests/slow.rs`. The three tests of balancers failed with the shedding switched off.
