# backup-931: `zonedb restore` and `zonedb found` wait for minutes and fail if one node's clock is wrong

**Status:** fixed

## How it showed

An independent tester found it on real processes. One of three new nodes had a clock that was 30 s slow. `zonedb restore` restored the world, waited for 300 s and failed, and `zonedb commands` never listed it. `zonedb found` did the same after 120 s.
A drained node with a wrong clock also failed `zonedb status --check`, although it held nothing. No release had this bug.

## Cause

The fix of [hooks-853](hooks-853-wrong-clock-writes-while-a-node-is-away.md) added the clock to `Status::unreadiness`, for the sake of `--check`. Everything that waits for a cluster to form uses that too: `found`, `restore`, `dev` and the benchmark.

## Fix

A wrong clock is no longer part of readiness. `--check` and the console ask `Status::trouble`, which adds the clock of any node that has replicas. `found` and `restore` print a warning and succeed.

## Test

`a_wrong_clock_is_trouble_on_a_node_with_replicas_but_leaves_the_cluster_ready` in `crates/operator/src/status.rs` fails without the fix.

## Cost

A new node with a wrong clock fails `--check` only once it has been given a replica.

## Review

An independent tester saw `found` and `publish` succeed with clocks that were out by 3,600, 60, -10 and -30 s.
