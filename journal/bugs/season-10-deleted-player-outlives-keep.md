# season-10: A deleted player outlives `--keep` after a restart of all nodes

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of a studio's routine (a model) found it on real processes. With `--keep 10s`, `zonedb sql --from` still read a deleted row after 80 s. If only the agent restarted, the row expired. A reviewer had listed the same as k-prune.

## Cause

An agent deletes only from its own timeline, and each restart of all nodes begins another.

## Why it is not fixed

The fix that was proposed lets the agent prune earlier timelines once its own has covered a whole `--keep` without a fork. Take a world that stops, while a copy of its stopped disks runs on and is backed up to the same place.
The store, the agent and the nodes then hold the same bytes as after a restart, [as for any clone](../pruning.md). So the copy's agent would delete the last moments of the real world, which has no other backup.

The manual promises that an agent deletes only from the timeline that it writes, and that a copy's agent expires none of the world's moments. To keep just the earlier timeline's last moment would break that too, and that moment may have the deleted row.
So no rule in the agent can keep both promises. `zonedb backup prune --delete` on a timer gives the other choice to an operator who has no copies.

## Test

[`season/10_deleted_player_outlives_keep.py`](../../testing/known-bugs/season/10_deleted_player_outlives_keep.py) is expected to fail.
