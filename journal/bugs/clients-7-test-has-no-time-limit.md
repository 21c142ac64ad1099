# clients-7: `zonedb test` had no limit of 250 ms

**Status:** fixed

## How it showed

A call that every cluster rejects committed in a test.

## Cause

The test's node loaded the game with no time limit.

## Fix

It has the limit of a real node.

## Test

In `crates/zonedb/tests/cluster/game_tests.rs`: `a_call_has_the_time_limit_of_a_cluster`.

## Cost

As in production, a transaction that takes about 250 ms of processor time may pass on one machine and fail on another.

## Review

An independent review ran all the tests in `game_tests.rs` with the processor's clock made 15 times as fast, and the example games' own tests with it 30 times as fast. All passed. The limit counts only the thread's own time, so a busy machine does not bring them near it.
