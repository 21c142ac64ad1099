# large-4: A zone's tick is rejected for its size in every period

**Status:** fixed

## How it showed

An independent tester of large owners (a model) found it on real processes. An `everyZone` that deleted 14 players of 30 MiB each failed at every run.

## Cause

A run for the zone left further owners' rows for later steps when it moved them, but not when it deleted them.

## Fix

It now does so for both.

## Test

In `crates/shard/tests/shard/withheld.rs`, `a_tick_of_the_zone_leaves_the_rows_of_further_owners_for_later_steps`.

## Cost

None.
