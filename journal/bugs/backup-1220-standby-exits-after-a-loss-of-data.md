# backup-1220: A standby agent exited when its own world accepted a loss of data

**Status:** fixed

## How it showed

An independent tester of the fix for [backup-11](backup-11-copy-takes-the-backup.md) found it on real processes, and that fix caused it. After `stop-waiting --accept-data-loss` the active agent started over, and the standby exited, saying that its world seemed to be a copy.
Nothing took over when the active agent died later. If that had been on the lost machine, no agent was left.

## Cause

The store stops growing during an outage, so the standby prepared to take over, and read where the stored logs ended. It judged the first answer of the new writer by those ends, and took one refusal as final.

## Fix

A standby asks the nodes every second where their logs end, and whether they still have what they had before. If it sees its world lose data, it may continue the backup, just as a running agent does.

A process whose world has once passed the comparison no longer exits for one refusal. It writes nothing, tells `zonedb status` why, and reads the store again. So it also outlasts a loss that only the active agent saw, however long the new snapshots take.
It exits if two of its comparisons, at least 10 s apart, are refused and the store has grown between them, because another agent is then storing another history.
A refusal stands until the stored logs change or `origin` is deleted. Otherwise a copy that waited would pass as soon as it had trimmed its logs.

**What remains.** Two cases look just like a copy of the world, which backup-11 must refuse. In both, the backup can be left with no agent that writes.
If the active agent is lost too, and the world loses only transactions of the last second or two that the standby had not seen, no running process has seen the loss. The standby then waits for the operator, as the documents say for such a loss.
A process that was started during the outage, and has never passed the comparison, exits if it is refused before the active agent has stored a segment.

## Test

`a_standby_agent_outlasts_a_loss_of_data_in_its_own_world` runs on real processes. `a_standby_that_has_seen_its_world_lose_data_may_take_over_and_is_then_wary_again` and `a_standby_stays_refused_although_its_world_overtakes_the_backup_and_trims_its_logs` are in `crates/backup/tests/moments`.
`a_standby_stops_only_if_another_agent_goes_on_storing_what_its_world_lacks` and `a_standby_that_is_refused_says_so_and_waits_for_the_other_agent_and_a_new_process_stops` are in `crates/zonedb/src/backup/run.rs`.

Two tests are expected to fail, and show what remains: `a_standby_takes_over_after_a_loss_of_data_that_it_has_not_seen` and `a_process_that_starts_during_a_loss_of_data_stands_by_for_the_agent_that_follows_the_loss`.

## Cost

A standby sends each node one order a second. One whose backup a copy has taken exits after about 20 s instead of 10 s.

## Review

An independent tester reran the first case and its own runs of backups under faults, and found nothing more.

## The last fix

The standby's comparison is deleted, with its tests. A world that starts from older folders has a new [timeline](../timelines.md), so any agent takes it up without having to judge the loss.
`a_standby_agent_takes_over_after_a_loss_of_data_in_its_own_world` kills the active agent with the data, before the standby has seen anything.
