# disks-8: While one disk had hung, a restart of another node stopped all their shards

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) made one disk hang and restarted a second node. No call committed for 35 s, and `zonedb stop-waiting` refused to name a node that answered.

## Cause

A node answers a starting replica only once that process's incarnation is on its disk. It spared a disk that had failed, but not one that had hung. By reading, a node that could send but not receive could not be named either, since each of its heartbeats ended the operator's word.

## Fix

A node whose disk has hung for 5 s answers from memory, like one whose disk has failed. Only a crash can make it forget the incarnation. It then inquires, which is the case of [the clone beside an emptied disk](../no-disk-vouches.md#what-the-model-found).

A node stays named until it starts again, or shows that it hears the one that took the word.

## Test

`a_restart_does_not_wait_for_a_node_whose_disk_has_hung` and `a_node_that_is_heard_but_hears_nothing_stays_named`, in `crates/node/tests/node/bad_disks.rs`.

## Cost

None.
