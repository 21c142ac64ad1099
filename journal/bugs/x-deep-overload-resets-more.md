# x-deep-overload-resets-more: Deep overloads end worse than in release 0.4

**Status:** open

## How it showed

In [runs of `00b8fe23`](../runs-after-the-scale-work.md), `three_armies.toml` broke L1 three times of three, and took 17,000 to 20,000 new snapshots. By turns with it, `b3fac761` took 2,900 to 7,200, and broke a promise only on a stalling host.
`storm_tls.toml` resumed its slowest client in 15 to 25 s, with 12,000 to 29,000 new snapshots. One pair of runs on a quiet machine confirms a regression: 11.3 s and 886 snapshots at `e60fe337`, against 30.0 s and 27,929 at `00b8fe23`.
**That half is fixed:** [groups refused long backlogs](../long-backlogs.md), and built a window for every few clients. The slowest resume now takes 6 s, and nobody is reset. Its tests are in `crates/gateway/tests/gateway/bystanders/storms.rs`. What follows is about the armies.

## Cause

It has not been traced. The suspects are [the new shares of an overloaded thread](../overloaded-threads.md), groups' refusal of frames with over about 1,150 changes, [the end of the pause for newcomers](../cheap-arrivals.md), and an edge's patience of at most 800 ms.

## Fix

There is none yet.

## Test

Only the workload shows it. No test in the suites does.
