# clients-323: `zonedb test` passed a test whose `world.until` began after its end

**Status:** fixed

## How it showed

A test ended with `ada.call("wave").then(() => world.until(() => false))`, without `await`, and passed.

## Cause

Pending checks were looked for before the test's last calls were allowed to finish, and not afterwards.

## Fix

The runner looks again afterwards. It decides that a test has settled only while no promise has work left, so a chain of calls is followed to its end.

## Test

`a_check_that_begins_after_its_tests_end_fails_it`.

## Cost

None.
