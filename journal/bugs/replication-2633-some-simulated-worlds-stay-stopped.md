# replication-2633: Some simulated worlds stay stopped

**Status:** open

## How it showed

Of about 17,000 seeds, 11 ended with a node that was not ready 28 s after the last fault (L1). They are 7400965, 7401196, 7402518, 7402648, 7402705, 7402953, 7409687, 7410493 and 7412788, with 7300134 of `--focus backup` and 7300035 of `--focus shared`.
Each of the first nine has a disaster, in which two disks go bad at once. The other two were not examined.

In seeds 7400204 and 7400334 the world was never loaded. The first has faults during its founding, among them a step of one clock.

## Cause

It has not been traced, and there may be several. Some may be [replication-2630](replication-2630-absent-founder-counts-as-a-lost-disk.md), and some a step of the runbook that the simulator's operator does not take.

## Test

Two tests in `crates/sim/tests/seeds.rs` name this bug, and are expected to fail.
