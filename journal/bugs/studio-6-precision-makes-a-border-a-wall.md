# studio-6: With a precision, a zone's border is a one-way wall for small steps

**Status:** fixed

## How it showed

An independent tester who worked as a studio would (a model) found it on real processes. A row with a precision of 0.1 m and steps of 7.5 cm stopped for good 10 cm west of a border.

## Cause

`Grid::round` kept a point in the zone of its exact position, so 99.975 became 99.9 again.

## Fix

A position is rounded to the nearest multiple in the world, and its zone follows from the result.

## Test

`a_position_is_rounded_to_the_nearest_multiple_also_over_a_border` in `crates/shard/tests/shard/precision.rs`. That test and the checker's model of Driftmere had demanded the old rule, and demand the new one as exactly.

## Cost

A position within half the precision of a zone's upper border now belongs to the next zone, [from the first publish under release 0.4](logics-6-upgrade-rounds-rows-out-of-their-zone.md).
