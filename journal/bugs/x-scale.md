# x-scale: Most workloads miss their bounds on latency

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. The full-size world has kept every promise in one run, on older code and without edges, and missed its seven bounds on latency. In the final runs most workloads miss bounds: `three_armies` meets 3 of 20, `action` 4 of 14, `login_wave` 4 of 9, `hot_zone` 5 of 9 and `storm_tls` 6 of 9. After real power cuts, waits were up to twice their bounds.

The promises concerned: The target of 400,000 players, and the workloads' bounds.

## What is left to try

See `docs/performance.md`, `docs/scale.md` and `journal/final-runs.md`.

## Test

The workloads, which `./test` does not run at that size.
