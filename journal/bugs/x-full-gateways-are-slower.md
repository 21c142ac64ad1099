# x-full-gateways-are-slower: Where gateways are full, the view's p99 is a tenth higher than in release 0.5

**Status:** open
**Class:** other broken promise

## How it showed

In [runs by turns](../runs-after-the-speed-work.md), `world.toml` had a p99 of 117 and 118 ms against 107 and 105, and `capacity.toml --scale 0.75` had 169 to 179 against 158 and 164. Its answers' p99 now misses the bound of 50.

## Cause

Not settled. In `world.toml` gateways cost 9% more for 4% more frames. These are single runs of 25 s on another machine, with [a patch of switches](../full-gateways-switches.patch) for `81da6579`.

| Switched off | `world`, p50 and p99 in ms | `capacity` |
|---|---|---|
| Nothing | 48, 114 | 78, 162 |
| Second turns | 49, 112 | |
| The lower ceiling of the tick | 51, 110 | |
| Both | 52, 113 and 52, 121 | |
| The edges' growing window | | 68, 152 |
| That, the edges' pace and second turns | | 69, 157 |
| Release 0.5 | 51, 111 | |

So no switch explains `world`, where the gap is within these runs' noise. In `capacity` the growing window seems to cost 10 ms.

## A fix to try

Let a window grow only as far as its gateway's round trip needs, since a full edge that is near gains nothing from it. For `world`, measure `3770dccc` in the shipped build, and spread the players of the fullest thread.

## Test

The two workloads, by turns with release 0.5. Speed is not judged by tests.
