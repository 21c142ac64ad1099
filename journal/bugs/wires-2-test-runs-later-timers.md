# wires-2: `zonedb test` ran later timers, and failed tests that had passed

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. A test that left a bot walking, or raced a call against a long advance, ran on for minutes after it had returned. The game's later timers then failed it.

## Cause

The fix of [plugs-8](plugs-8-test-passes-without-its-check.md) let the world run until unfinished advances had ended.

## Fix

The world gets one second again. Halfway through it, every advance ends at once, so a check behind any number of them still runs. A call that is made after that and fails only stops its caller, since a hurried bot may break a game's cooldown.

## Test

`what_a_test_leaves_running_lets_no_later_timer_run`, in `crates/zonedb/tests/cluster/game_tests.rs`.

## Cost

A check behind an advance that lacks its `await` can run too early, and so fail although it would have come true. A check behind a plain `setTimeout` is still not waited for, since the client's own timers look the same.
