# x-sweep-c8: Four new seeds leave calls unrefused or a node unready

**Status:** open

## How it showed

A developer (a model) swept 3,000 new seeds, and 200 of each of 24 focuses, with a release build of commit 1c1af2f3.

- With `--focus lone-shared-outage`, seeds 3000098, 3000133 and 3000153 break C8. In the first, calls were not refused, though their shard could not sync. All 200 seeds of that focus pass at ce8433c9 and at ff2859ff, so this may be a regression.
- With `--focus sessions`, seed 3000122 has a node that is not ready 28 s after the last fault (L1).

## Cause

Neither has been traced. The rule for refusing a call changed in ff2932b8.

## Test

Only those seeds show it.
