# vault-2: Nodes that started before the directory's trimmed the log that the backup lacked

**Status:** fixed

**Class:** lost data

## How it showed

An independent tester of backups (a model) found it on real processes. Seven nodes were stopped while no agent ran, and the three with the directory were started over one retention after the others. The feed failed at a gap with 1 of 20 confirmed calls. This was what remained of [season-8](season-8-restart-leaves-calls-in-no-log.md).

## Cause

A node that had not yet been told of a backup acted as if there were none. Only the directory's writer tells it, so the same happened to nodes that restarted while they were cut off from the directory, or while it had no writer.

## Fix

A node that has started keeps its logs, within the usual bound, until an agent speaks or the directory's writer says that there is no backup. `BackedUp` now carries that yes or no. Only the writer says no, since another replica may be behind, and a no never undoes a yes.
Taking any answer to a report for a no would have needed no message, but a lost or overtaken yes would then have trimmed the logs at once.

## Cost

In a world without a backup, the directory's writer sends two more bytes in a message of their own for each report. A node of such a world that starts while the directory is away keeps logs up to the bound, and then warns of a backup that does not exist. The message takes cluster version 4, so nothing changes until the upgrade is finalized.

## Test

`logs_are_kept_until_the_directory_has_said_whether_there_is_a_backup` starts the directory's nodes last, with a backup and without. It was seen to fail without the fix. The finder's script now holds.

The simulator's check of the history excused any gap once any replica had lacked a log. It now excuses one only if that replica's node has reached its bound or taken a snapshot. It also demands that the history reaches the newest moment, and has nothing that no replica has committed.
`small_disks_give_up_an_absent_agents_logs_before_they_fill_and_the_gap_is_reported` now demands exactly one gap, its metric, and its time in the refusal.
