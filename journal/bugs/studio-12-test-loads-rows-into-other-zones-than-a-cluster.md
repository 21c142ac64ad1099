# studio-12: `world.load` puts rows in other zones than `zonedb load`, so a test passes what a cluster fails

**Status:** open

## How it showed

An independent tester who worked as a studio would (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use. **Script:** `12_test_loads_rows_into_other_zones_than_a_cluster.py`.
- **Promise:** "Only the network, the disk and the clock are replaced" (`docs/testing.md`).
- **Seen:** Twenty rows without keys or places are loaded. A call in zone 0 finds all 20 in a test, and 5 on a cluster with the same grid. So a test hides the mistake of taking a table for global. 3 of 3 runs. With keys, the control, both find 5 in 3 of 3.
- **Cause:** `Cluster::load` in `crates/testbed/src/operator.rs` sends such rows to shard 0. `route` in `crates/operator/src/load.rs` spreads them.
- **Elsewhere (from reading):** The test's copy also lacks the check of all rows before the first is made.
- **Direction:** Use `route` in both.

## Test

`testing/known-bugs/studio/12_test_loads_rows_into_other_zones_than_a_cluster.py` is expected to fail.
