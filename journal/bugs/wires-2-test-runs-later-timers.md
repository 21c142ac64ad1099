# wires-2: `zonedb test` runs later timers, and fails tests that had passed

**Status:** open

## How it showed

An independent tester of clients and game code (a model) found it on real processes. A test that left a bot walking, or raced a call against a long advance, ran on for minutes after it had returned. The game's later timers then failed it.

## Cause

The fix of [plugs-8](plugs-8-test-passes-without-its-check.md) lets the world run until unfinished advances have ended.

## What was tried

Ending every advance half a second after the test's end kept later timers from running. It broke the pace of bots and hid failed calls ([brake-1](brake-1-hurried-tests-are-misjudged.md)), so it was undone.

The runner cannot tell a bot that may be abandoned from a check that lacks its `await`: each is an unfinished advance with code behind it. Abandoning both, as release 0.3 does, lets a test pass without its check.

## Test

`what_a_test_leaves_running_lets_no_later_timer_run`, in `crates/zonedb/tests/cluster/game_tests.rs`, and `testing/known-bugs/wires/2_test_runs_later_timers.py` are expected to fail.
