# walls-7: A throttled handler with many timers takes its node's whole thread

**Status:** fixed
**Class:** hang or crash

## How it showed

An independent tester of rooms and large zones (a model) found it on real processes. With 300,000 timers of a slow handler due, the median call in another zone took 76 to 87 ms, against 7 ms with 5,000.

## Cause

Each such timer's payer is its own row, and `delays::resume` passes over every payer every 5 ms before it finds that none can go on.

## Fix

A payer who cannot go on is [filed under the function](../waiting-in-slices.md) that it waits for. A turn asks once for each such function, and looks at no more than 1,024 payers.

## Cost

None was seen. The payers keep their order.

## Test

`no_turn_does_more_work_among_four_times_as_many_steps_that_throw_rest_or_are_throttled`, in `crates/shard/tests/shard/large_zones.rs`, counts how often a turn asks whether a function may run. It fails if the payers are not filed. The finder's script holds.
