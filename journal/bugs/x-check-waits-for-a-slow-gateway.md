# x-check-waits-for-a-slow-gateway: `status --check` waits for over 15 s for a restarted gateway that is slow

**Status:** fixed
**Class:** other broken promise

## How it showed

The test of [peak-2](peak-2-rolling-restart-piles-players-up.md) allowed 15 s. The developer (a model) who then let a restarted gateway inherit its region raised that to 20 s when it failed, and an independent tester of healing (a model) noticed. The same developer had raised another limit of those tests, on the share of very late frames in a roll, from 0.01 to 0.03 before it was first committed. That one is now 0.02.

## Cause

**A wrong guess:** that the slow successor got the whole region first. It got nothing, and was found slow after 4 s. But the directory went on waiting for the stopped gateway to come back, for all of its 10 s, and only then shared out its zones.

## Fix

That wait ends once as many new threads have been found slow as have stopped. The check now passes after 11 s.

## Test

`a_slow_successor_holds_up_the_check_for_under_15_seconds`, in `crates/directory/tests/plans/restarts.rs`, has the first limit. It was expected to fail, and now passes.
