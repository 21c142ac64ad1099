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

## Review

An independent review ran all the tests in `game_tests.rs` with the processor's clock made 15 times as fast, and the example games' own tests with it 30 times as fast. All passed. The limit counts only the thread's own time, so a busy machine does not bring them near it.
