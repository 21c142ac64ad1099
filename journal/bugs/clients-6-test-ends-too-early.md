# clients-6: `zonedb test` ended a world before its last messages ran

**Status:** fixed

## How it showed

A test passed although the handler of its last call threw, or an `await` was missing before a call or `world.until`.

## Cause

The world ended as soon as the test's function returned.

## Fix

Unanswered calls, messages and moves get up to a second of virtual time to finish. A pending `world.until` fails the test.

## Test

In `crates/zonedb/tests/cluster/game_tests.rs`: `what_a_test_has_started_is_checked_after_its_end`.

## Cost

None.

## Review

An independent review ended tests before a chain of 20 messages whose last handler throws, and before a call that follows another. Both failed, as they should. A `world.until` that begins after the end is missed: [clients-323](clients-323-late-until-passes.md). Work that waits for an unawaited `world.advance` or `world.connect` is not checked either.
