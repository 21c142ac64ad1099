# x-deep-overload-resets-more: Deep overloads end worse than in release 0.4

**Status:** open

## How it showed

In [runs of `00b8fe23`](../runs-after-the-scale-work.md), `three_armies.toml` broke L1 three times of three, and took 17,000 to 20,000 new snapshots. By turns with it, `b3fac761` took 2,900 to 7,200, and broke a promise only on a stalling host.
`storm_tls.toml` resumed its slowest client in 15 to 25 s, with 12,000 to 29,000 new snapshots. An earlier commit took 9 s, but not by turns.

## Cause

It has not been traced. The suspects are [the new shares of an overloaded thread](../overloaded-threads.md), groups' refusal of frames with over about 1,150 changes, [the end of the pause for newcomers](../cheap-arrivals.md), and an edge's patience of at most 800 ms.

## Fix

There is none yet.

## Test

Only the two workloads show it. No test in the suites does.
