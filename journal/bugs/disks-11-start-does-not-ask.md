# disks-11: A start did not ask a running peer that knew of its rollback

**Status:** fixed

## How it showed

An independent tester of durability (a model) rolled one disk back and emptied a second while the third replica lagged. A fourth node knew of the rollback, but a count went from 61 to 2.

## Cause

A start waited only for the nodes with which its old map had it share a group. Once its replicas had started, it dropped the version against which later evidence is judged.

## Fix

[No disk vouches for itself](../no-disk-vouches.md). A start also waits until every node on the newest map that it hears of has answered or is down. A node keeps the versions of its last eight processes.

An old disk could also bring back a name from `zonedb stop-waiting` after that node had returned. The name now lapses as soon as any peer tells of a later process of that node.

## Test

`a_start_asks_every_node_on_the_newest_map`, `a_disk_that_has_gone_back_unnoticed_waits_beside_an_empty_one` and `a_disk_that_has_gone_back_does_not_revive_an_override`, in `crates/node/tests/node/old_disks.rs`.

## Cost

A start waits 500 ms if any node on the map is down.
