# brink-7: Twenty calls a second in one corner cost an idle world 2,700 commits and 9,500 empty frames a second

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of overload (a model) found it on real processes. 4,000 idle players each followed four friends, while ten others walked in one zone. The gateway went from 20% to 50% busy.

## Cause

As in [brink-4](brink-4-party-frames-cost-empty-commits.md). In `Closing::to_pass`, another stream's closing also becomes overdue, so closings cause closings. A patch of that part alone left 1,860 commits.

## A fix to try

Ask for a closing only for a change that the stream can see, or a real one that nears the retention. Send no frame that only passes closings.

## Test

[`brink/7_closings_spread_over_an_idle_world.py`](../../testing/known-bugs/brink/7_closings_spread_over_an_idle_world.py) is expected to fail.
