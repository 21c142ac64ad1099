# clients-26: A test's `new Date()` was the real time

**Status:** fixed

## How it showed

It differed from the game's time, and between machines.

## Cause

Only `Date.now` was replaced.

## Fix

Tests get the game's own `Date`.

## Test

In `crates/zonedb/tests/cluster/game_tests.rs`: `a_tests_dates_are_those_of_the_game`.

## Cost

Outside a test, `new Date()` now throws, as `Date.now()` did.

## Review

An independent review ran tests in the time zone of Tokyo. `new Date()`, `Date()`, `Date.parse` and local dates all followed the game's clock and UTC.
