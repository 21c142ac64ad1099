# checks-16: The full audit exited with 2, because one of its trials no longer reached its case

**Status:** fixed

## How it showed

It ended with "it saw no calls sent again to a row that had forgotten them".

## Cause

The trial opened 4,200 sessions to make a row forget the first. A row now forgets a session only after ten minutes of silence.

## Fix

The trial keeps those sessions, and then repeats its calls in a world of one node and one gateway, whose clocks it moves on by 1,300 s. It also demands that a very late attempt at an earlier call does not run.

## Test

`testing/audit/run --only "a row forgets its sessions"` now counts three calls sent again to a row that had forgotten them.

## Cost

The small world has no faults, and its logs are not read: a call that ran twice shows in its answer.

## Review

An independent review found the trial stricter than before: the old part still runs and is judged by the logs. `testing/audit/run --short` does not have this trial.
