# libraries-1: `zonedb subscribe` says nothing when a publish replaces its result

**Status:** fixed

## How it showed

An independent tester of the client libraries (a model) found it. A publish tightened a query's filter from three rows to one. The command printed a second `enter` for that row, and no reset, so a script that applied its lines kept all three.

## Cause

The command printed its reset line only for a frame with a `reset`. The Rust core asks for partial resets, in which only the section is fresh.

## Fix

Every snapshot after the first is preceded by the reset line. The standard error says that changes and events may have been missed.

## Test

`subscribe_prints_a_reset_before_the_snapshot_of_a_redefined_query`, among the cluster tests.

## Cost

None.
