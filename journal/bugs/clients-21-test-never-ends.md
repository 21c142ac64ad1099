# clients-21: `zonedb test` never ended if a test looped

**Status:** fixed

## How it showed

`while (!world.row("player", 1)) {}` printed nothing.

## Cause

The test's runtime had no interrupt handler.

## Fix

A test fails once it has used 10 s of processor time with no virtual time passing.

## Test

In `crates/zonedb/tests/cluster/game_tests.rs`: `a_test_that_never_waits_is_stopped`.

## Cost

None.
