# tools-11: A waiting `drain MACHINE` undid a confirmed `drain --undo`

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) drained a machine with two nodes, and put the second back in use while the command waited for the first. The second was drained again.

## Cause

The command gave its order again when each node's turn came.

## Fix

It gives one order, and then only waits. An order whose answer is lost is still sent again, but that is before the command has confirmed anything, so it and an undo at that time may take effect in either order.

## Test

`a_drain_says_why_it_waits_and_does_not_undo_an_undo`, in `crates/zonedb/tests/cluster/reshaping.rs`.

## Cost

None.
