# x-full-gateways-are-slower: Where gateways are full, the view's p99 is a tenth higher than in release 0.5

**Status:** open
**Class:** other broken promise

## How it showed

In [runs by turns](../runs-after-the-speed-work.md), `world.toml` had a p99 of 117 and 118 ms against 107 and 105, and `capacity.toml --scale 0.75` had 169 to 179 against 158 and 164. Its answers' p99 now misses the bound of 50.

## Cause

Not settled. In `world.toml` gateways cost 9% more for 4% more frames.

## A fix to try

Switch off second turns, the lower ceiling of the tick, the growing window and the edges' pace, one at a time. [This patch](../full-gateways-switches.patch) has those switches, and applies to `81da6579`. Measure `3770dccc` too, which has none of them.

## Test

The two workloads, by turns with release 0.5. Speed is not judged by tests.
