# edges-483: Gateways fall behind for good under the load of `world.toml`, which release 0.2 carried

**Status:** open

## How it showed

`world.toml --gateways 9` ran three times each on `501c02f` and on `9cb7a66`, alternately on a 32-core machine that ran nothing else. `501c02f` broke no promise, with a p99 of 112, 92 and 108 ms.
`9cb7a66` broke L1 in all three runs, and met 7 of the 14 expectations. The clients that the report named were in the town. `cfc1264` had broken no promise in three such runs.

Four more runs with the fix of queries-481, on two busier machines and with no run of `501c02f` beside them, broke L1 too. In them all nine gateways were fully busy, the nodes were at about 95%, and over 16,000 of the 30,000 clients fell behind.
Clients were redirected over 30,000 times, where `501c02f` had under 9,000 reconnects.

## Cause

It is not known. In single runs on one quiet machine, `e14041e` and `a726849` broke nothing, and `ac86905` and `716f535` broke L1. So the first cause is in `a726849..ac86905`, and there may be later ones.
On a quiet machine one gateway collapses, to between a fifth and a thirtieth of the others' frames, and 2,300 to 3,200 clients fall behind. That is about the size of the town. The other gateways keep up.

## Fix

None yet. The fix of queries-481 did not end it. Nor did taking out the pivots of bounds altogether, in one of those four runs. Nor did taking out the hand-overs of overdue clients, those to an edge's choice, or both, in one run each on the latest code, although that brought the redirects back to their former number.
A profile of one gateway, on a machine that was overloaded as a whole, had no function above 5%. The gateway that collapses has not been profiled.

## Test

`target/release/zonedb-bench workloads/world.toml --gateways 9` exits with 3. That needs a whole machine with 32 cores, so `./test` does not run it.

## Cost

None.
