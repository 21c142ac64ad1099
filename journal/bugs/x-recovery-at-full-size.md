# x-recovery-at-full-size: A world of 400,000 players needs 55 s to recover, and its rolling restart is not shown to be clean

**Status:** open
**Class:** other broken promise

## How it showed

In [the runs at full size](../recovery-at-scale.md#with-400000-players), the last streams were served 55 s after the servers' start, where the aim is 45. Calls still failed for 25 s after that aim. Both rolling restarts of gateways reset streams and failed calls, though each began within 70 s of a fault.

## Cause

The threads of towns are too slow for their resumes, and are refused calls meanwhile. The directory takes those for slow gateways, and moves 10,000 players a second for a further half minute. It can also give more zones to a gateway that is excused for loading.

## A fix to try

Two fixes have had no run with a report, and are named in that entry. Run a roll in a calm world by itself. Then let neighbours catch up as a group, and give an excused gateway no more zones.

## Test

`workloads/whole_world_recovery.toml`, which needs 90 machines. The towns' part has the test of [x-resets-after-a-power-cut](x-resets-after-a-power-cut.md), which is expected to fail.
