# leads-29: `subscribe --once` waits in silence for a stopped zone

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) ran `zonedb subscribe --once` on a stopped zone. It printed nothing for 35 s.

## Cause

The command listened to the client's events only without `--once`.

## Fix

It always does.

## Test

The cluster test `subscribe_once_says_that_it_waits_for_a_stopped_zone`.

## Cost

None.
