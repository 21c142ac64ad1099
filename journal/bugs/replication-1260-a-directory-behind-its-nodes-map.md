# replication-1260: A directory that has lost commits makes changes that no node takes

**Status:** fixed

## How it ended

The directory no longer starts without its commits, and is founded only from its first map. If it is behind its node's map all the same, it changes nothing and reports `map_lost` (`a_directory_that_is_behind_its_nodes_map_changes_nothing_and_says_so`, in `crates/node/tests/node/doubts.rs`). [disk-identity.md](../disk-identity.md) has the rule. The sections below describe the earlier, partial fixes, which it replaced.

## How it showed

The fixer of [replication-1046](replication-1046-replacing-two-machines-at-once.md) found it on real processes. Two of the directory's three replicas were replaced, and their loss was accepted. The third lacked the last changes in its log, but its node had heard of the latest map. The replacements' addresses were never listed, and `zonedb status --check` kept failing.

## Cause

The directory numbered its changes from the older map, and nodes ignore a version that they already have.

## Fix

A new writer of the directory whose node has a newer map proposes that map as a founding entry, and replicas take such an entry if it is newer than their state. A new writer has applied every commit, so this happens only after a loss.

**What remains.** The newer map must reach the writer's node before the directory goes on. If it comes later, nodes may keep different maps under one version, and no election mends that ([replication-1482](replication-1482-a-lost-map-that-comes-late.md), which has an expected-failure test).

## Test

`a_directory_that_has_lost_commits_goes_on_from_its_nodes_map`, in `crates/node/tests/node/fencing.rs`. The test of [replication-1482](replication-1482-a-lost-map-that-comes-late.md) shows what is left, and is expected to fail.

## Cost

The directory's log may have a second founding entry, which earlier releases ignore. The record of commands lacks those that were lost.

## Review

An independent tester reran the first case on real processes, and it held. The override ended the wait in clusters of 3, 5 and 6 nodes when the other nodes were up. When those with the newer map returned only after the override, the directory stayed out of reach, which is [replication-1482](replication-1482-a-lost-map-that-comes-late.md).
