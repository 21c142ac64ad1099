# season-10: A deleted player outlives `--keep` after a restart of all nodes

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of a studio's routine (a model) found it on real processes. With `--keep 10s`, `zonedb sql --from` still read a deleted row after 80 s. If only the agent restarted, the row expired. A reviewer had listed the same as k-prune.

## Cause

An agent deletes only from its own timeline, and each restart of all nodes begins another.

## A fix to try

Let the agent prune earlier timelines once its own has covered a whole `--keep` without a fork. A clone's agent must still delete nothing of the real world's.

## Test

[`season/10_deleted_player_outlives_keep.py`](../../testing/known-bugs/season/10_deleted_player_outlives_keep.py) is expected to fail.
