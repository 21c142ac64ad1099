# clients-323: `zonedb test` passes a test whose `world.until` begins after its end

**Status:** open

## How it showed

A test ended with `ada.call("wave").then(() => world.until(() => false))`, without `await`, and passed.

## Cause

Pending checks are looked for before the test's last calls are allowed to finish, and not afterwards.

## Fix

None has been tried. The runner could call `throwPending` again after `settle`.

## Test

`known-bugs/extra/late_until_passes.py`, which is expected to fail.

## Cost

None.
