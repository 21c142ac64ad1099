# brake-1, brake-2: `zonedb test` misjudged what a finished test had left running

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found both on real processes. A check behind an advance that lacked its `await` made a call that the game rejected, and the test passed. A bot that kept to a cooldown and checked its answers failed a test that passes on release 0.3.

## Cause

The fix of [wires-2](wires-2-test-runs-later-timers.md) ended such advances early, and left the failed calls after them unanswered.

## Fix

That fix is undone, since a test that passes wrongly is worse than one that fails with a reason.

## Test

`what_a_test_leaves_running_keeps_its_pace_and_its_failures`, in `crates/zonedb/tests/cluster/game_tests.rs`.

## Cost

wires-2 is open again.
