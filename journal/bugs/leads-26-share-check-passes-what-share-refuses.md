# leads-26: `share --check` passes a key that `share` refuses

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) showed it on real processes.

## Cause

`share --check` left out the check of keys.

## Fix

Both now check keys alike.

## Test

The tester's script failed before and holds now. The project's suites have no test of it.
