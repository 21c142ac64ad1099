# x-capacity: `capacity.toml` has broken promises that nobody traced

**Status:** closed. Its output is lost, and three later full runs broke no promise

## How it showed

A reviewer of the repository and its history (a model) listed it. `capacity.toml` broke promises in 4 of 6 runs, at 14a22e4b and 64c28956. The output did not keep which, and those commits had a wrong frame that has since been fixed (`journal/capacity-runs.md`). The final runs had at most 0.45 of its scale.

The promises concerned: Unknown; probably L1 and S5, possibly R1.

## What is left to try

Three full-size runs of ff2859ff on a quiet machine broke no promise.

At a fifth of its size, on servers that got about 30% of a core each, it broke L1 and S5 because clients were still behind at the end. That is [edges-21](edges-21-three-armies-on-the-march-put-gateways-so.md). It does not prove what the first runs broke.

## Test

None shows it.
