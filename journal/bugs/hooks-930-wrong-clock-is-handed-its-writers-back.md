# hooks-930: A node that restarts quickly with a wrong clock is handed its writers back

**Status:** fixed

## How it showed

An independent tester found it on real processes. The directory's writer was stopped, and started again at once with a clock that was an hour fast. It was shown as `WRONG CLOCK`, yet wrote two zones for 3 s, and 2 of 6 timers that were set for 30 minutes fired.

## Cause

A directory that has just changed its writer moves no other writer for 3 s, so the map still named that node. A writer handed over to the node that the map named once that had been well for a second, and did not look at its clock.

## Fix

A writer does not hand over for the map's sake to a node whose clock is outvoted, unless its own is too. A writer that is unwell, stopping or leaving its group still takes such an heir if it has no other.
Since the second fix of [hooks-853](hooks-853-wrong-clock-writes-while-a-node-is-away.md), such a node also goes by the time of the others when it does write.

## Test

`a_node_that_restarts_at_once_with_a_wrong_clock_is_not_handed_its_writers_back` in `crates/node/tests/node/clocks.rs` fails without the fix.

## Cost

If the directory can name only such a node, as when the writer's node is draining and the third is down, the writer stays where it is until its replica is moved or the clock is corrected.

## Review

An independent tester drained nodes beside a wrong clock in clusters of 3, 4, 5 and 7 nodes. With three replicas no timer fired early.
