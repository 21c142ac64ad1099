# gates-4: A drain that was reported as refused took effect

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) killed one node of four, and drained another about 2 s later, on slow disks. The command failed for want of machines, but the node was draining.

## Cause

An order is judged again on every map, and the count of machines came before the check of whether it was done. Since the fix of [leads-16](leads-16-drain-counts-a-dead-machine.md), 2.5 s of silence changes that count.

## Fix

A drain that is on the map is done, and no silence refuses one whose edit has been proposed.

## Test

`a_drain_that_has_taken_effect_is_not_refused_when_it_is_judged_again`, in `crates/directory/tests/plans/orders.rs`, covers the first part.

## Cost

None.
