# backup-2460: The backup's marks kept a slow directory stalled, so a dead gateway's players never went offline

**Status:** fixed

## How it showed

An independent tester gave the directory three nodes of its own, made a sync take 1.2 s on them, and killed a gateway. While a backup agent ran, `onDisconnect` had not run for that gateway's player after 120 s. Without an agent it ran after 18 to 57 s.
`zonedb status --check` also said that the directory was not committing, although it was.

## Cause

The fix of [backup-11](backup-11-copy-takes-the-backup.md) has the directory commit a mark every second. Nodes give up on a dead gateway only after 8 s in which the directory has not been stalled, and the marks stalled it in two ways.
There was always an uncommitted entry that was over 1.2 s old. And each write had to wait for the sync of the one before, so the disks counted as stuck.

The status measured the directory's progress by the version of the map, which a mark does not change.

## Fix

- A mark that is overdue does not make the directory stalled. Any other entry does, also if it is behind a mark.
- If the directory has lacked a majority of working disks since its last mark, it takes the next one only 30 s after that one.
- The status counts a committed mark as a sign that entries reach the disks. A mark that does not commit is still reported.

The first attempt lacked the second rule. On real processes it held with syncs of 0.8 and 1 s, and failed in all four runs with 1.2 and 1.5 s.

## Test

In `crates/node/tests/node/leases.rs`, these each failed without one of the rules: `a_slow_directory_that_always_has_a_mark_to_commit_lets_players_be_seen_off`, `a_directory_whose_disks_were_stuck_takes_one_mark_in_thirty_seconds` and `a_slow_directory_that_commits_its_marks_is_not_reported_as_stalled`.
`marks_do_not_hide_that_the_directory_cannot_commit` checks that a real stall is still reported, and still keeps players online.

With the tester's script and an agent, the player went offline after 18 to 24 s in six runs with syncs of 0.8 to 1.5 s, and after 38 s with one node dead and one slow. Without an agent it took 23 s with syncs of 1.2 s.
With syncs of 2 s the disks count as stuck even without marks. It then took 54 and 67 s with an agent. Without one it took 44 s in one run, and in another the directory still listed the gateway after 120 s. The review below names the likely causes.

## Cost

Each time that a majority of the directory's disks gets stuck, the marks pause for up to 30 s, so the backup's mark can be that much older than its newest moment. The mark does not give away a copy of the world that was made in that time.

## Review

An independent tester attacked the fix on real processes, with directory nodes that were hung, frozen or dead. `zonedb status --check` reported every stall, no live player went offline, and the backup verified.
The failure without an agent is [hooks-2570](hooks-2570-slow-directory-stops-disconnect-hooks.md) or [replication-2572](replication-2572-slow-disks-elect-no-writer.md), which are open and do not come from this fix.
The documents said that only disks that keep getting stuck pause the marks. Once is enough, and they now say so.

Marks have since been deleted, with their pause and their tests. See [timelines](../timelines.md).
