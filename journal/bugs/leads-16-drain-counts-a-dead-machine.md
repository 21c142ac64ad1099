# leads-16: A drain counted a dead machine as live

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) drained one of four machines while another had been silent for 8 s. The drain was accepted, and had not ended after 45 s.

## Cause

The directory left out only the nodes that had been away for `--repair-after`.

## Fix

It leaves out silent nodes too. A drain that has moved nothing for 10 s also names a node that is silent or whose disk is full or hung, if there is one.

## Test

`a_drain_does_not_count_on_a_node_that_has_only_just_gone_silent`, in `crates/directory/tests/plans/orders.rs`, and `a_drain_says_why_it_waits_and_does_not_undo_an_undo`, in `crates/zonedb/tests/cluster/reshaping.rs`.

## Cost

A drain that needs a restarting node is refused until that node is back.
