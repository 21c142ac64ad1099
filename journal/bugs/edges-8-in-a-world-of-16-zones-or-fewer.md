# edges-8: In a world of 16 zones or fewer, a gateway never gets its clients back, so a pause of 0.6 s overloads another for good

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

Three gateways have 47, 47 and 58 clients and are 59% busy. Two are paused for 0.6 s. From then on they have 152, 0 and 0 clients, and the crowd is 8, 18, 29, 39, 49 and 59 s behind at ten-second intervals. After about 15 s the cascade of `journal/gateway-regression.md` begins, and the edge made 10,559 failovers in a minute. A rolling restart does the like: it turned 55, 52 and 43 clients into 101, 49 and 0. So should any failure with `--steer off` (reasoned).
It breaks L1: the fault is over, and the cluster carried this load before it.
`Context::has_regions` (`gateway/src/context.rs`) turns steering off in a small world, and steering is the only thing that ever moves a client off a gateway that answers. `Gateways::pick` is asked only for a new client and at a failure.
Have the edge move clients back, at a bounded pace, to the gateway that `pick` would now choose. Damp the failovers too: do not move clients onto a gateway that has itself just been silent.

## Fix

No fix has been tried yet.

## Test

[`edges/paused_gateways_never_get_clients_back.py`](../../known-bugs/edges/paused_gateways_never_get_clients_back.py), which is expected to fail.
