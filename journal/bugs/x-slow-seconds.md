# x-slow-seconds: Large runs have slow seconds that nobody has traced

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. Untraced delays: slow seconds in the largest runs (`journal/scale.md`) and in a drain (`journal/placement.md`), calls of up to 925 ms during a share (`journal/shared-tables.md`), and 1 to 4% of ticks' periods missed (`journal/sharing-the-thread.md`).

The promises concerned: Bounds on latency.

## What is left to try

Trace them with the stages' histograms.

## Test

None shows it.
