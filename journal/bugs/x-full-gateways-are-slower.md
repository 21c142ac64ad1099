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

## What was tried

One build had two changes: [a window that grows only while its edge is under 85% busy](../full-gateways-window.patch), which applies to `0bff9983`, and a tick whose ceiling rises between 62 and 82% busy, in place of 78 and 90.
These are `tuning` builds by turns on a quiet machine of 32 cores, for 25 s each. An earlier set of three pairs had up to 45% of its time stolen, and showed nothing.

| View p50 and p99, in ms | As it is | With the changes |
|---|---|---|
| `world.toml --gateways 9 --scale 0.8` | 49, 95 and 49, 99. A third had 56% stolen | 52, 96 and 52, 97 and 50, 93 |
| Its gateways' µs a player-second | 318, 315 | 304, 296, 296 |
| `capacity.toml --scale 0.62 --gateways 9 --edges 6` | 96, 211 and 81, 152 and 75, 152 | 85, 172 and 78, 149 and 83, 164 |

So the window was a wrong guess from single runs. The later ceiling saves 6% of a gateway for 2 ms of the median, and leaves the p99 as it is. Neither was kept.

## A fix to try

Measure `3770dccc` in the shipped build, to tell the fixes' cost from that of the work on speed. Spread the players of the fullest thread.

## Test

The two workloads, by turns with release 0.5. Speed is not judged by tests.
