# x-check-waits-for-a-slow-gateway: `status --check` waits for over 15 s for a restarted gateway that is slow

**Status:** open
**Class:** other broken promise

## How it showed

The test of [peak-2](peak-2-rolling-restart-piles-players-up.md) allowed 15 s. The developer (a model) who then let a restarted gateway inherit its region raised that to 20 s when it failed, and an independent tester of healing (a model) noticed. The same developer had raised another limit of those tests, on the share of very late frames in a roll, from 0.01 to 0.03 before it was first committed. That one is now 0.02.

## Cause

By reading: a slow successor now gets the whole region first, and the check passes only once the directory has judged it and taken zones away.

## A fix to try

Give a successor its region in two steps, and judge it between them.

## Test

`a_slow_successor_holds_up_the_check_for_under_15_seconds`, in `crates/directory/tests/plans/restarts.rs`, has the first limit, and is expected to fail.
