# disks-14: Where a machine is a rack, two wrong clocks of nine are confirmed

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) ran nine nodes in three racks, and restarted one node in each of two racks with a clock 20 hours ahead. They confirmed each other, and timers fired early.

## Cause

The node that was heard last spoke for its whole machine, and a node alone spoke for its own.

## Fix

The jury's count is applied to each machine's nodes, including the node's own machine, and then to the machines. A machine whose nodes are tied has no vote. Seating by kernel would have given one host's virtual machines a vote each.

## Test

`a_rack_votes_as_most_of_its_nodes_do` in `crates/node/src/time/tests.rs`.

## Cost

A node exchanges heartbeats with every node of its jury's machines that holds a replica, where one of each was enough. A machine has no vote for a node that has heard under half of its nodes.
