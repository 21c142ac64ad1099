# backup-11: The agent of a staging world took over the live world's backup

**Status:** fixed within the fault model

## How it showed

A copy of the folders, with its own secrets, was backed up to the live location. A restore then gave the copy's rows.

## Cause

A copy keeps the cluster's id, which was all that the agent compared.

## Fix

The backup has an object `origin`, with short fingerprints of the agent's admin tokens, and the nodes' addresses. An agent that starts is refused unless it shares both a token and an address with it.
A running agent keeps the record up to date through any change, so tokens can be rotated and nodes replaced or moved.

The first fix asked for a token or an address, and so accepted a copy in a network of its own, and one that had kept the token. A new cluster id for the copy was rejected: the id is in every stored file, and a node that is emptied in the copy cannot know that it is in one.

The agent also asks the nodes for their [branch](../fencing.md), which changes when they all move at once, and is marked as a copy's if their secret changed then. Such a copy is refused another branch's backup, whatever its token and addresses.
A backup of an earlier release does not say where it came from, so only a world that has never moved as a whole may continue one. Every copy that was made by the documented steps has moved.

A copy with the same token at the same addresses gives the agent just the answers of the world itself, started again from an old copy of its folders. The two need not be told apart, because the harm is the same:
the newest moments would hide transactions that only the backup has, and the retention would then delete them. So an agent that starts asks the nodes whether their logs pass through the ends of the stored ones, before it writes anything.
It stops if a replica has committed another transaction there, or if a writer with a majority has not got that far. A backup of an earlier release is compared in the same way.
An agent that stands by repeats the comparison every 10 s, so the live world's agent stops with an error if a copy's has got in and goes on writing. An agent that is running still follows its own world through a loss of data.

The comparison accepted a copy that had overtaken the backup and trimmed its logs, because the live world does that whenever its agent is away for long. So the backup also has a *mark*, which is a random series and a count.
After each moment's surveys the agent asks the directory's writer to raise the count, and each segment carries the count that the writer last said was committed. A process that starts is refused if a writer of the directory with a majority has a lower one.

- The directory has a mark before the store does and never lowers it, so a crash between the two writes, a late order or a second agent cannot get the world refused.
- A moment is stored after the next one's surveys, which normally show its mark. So a copy that has the mark has that moment's transactions.
- Nothing waits for a mark, so the backup goes on while the directory is stopped. A starting agent needs any one replica that has the mark, or else logs that are all seen to pass through the backup's end.
- A running agent follows a loss of data in the directory with its next segment. A process that has once passed, such as a standby, does not look at marks again.
- A mark is an entry in the directory's log, but no part of the map or of the record of commands. Each backup has a series of its own. A backup without `origin` or without a mark begins a new one.

## Test

`the_agent_of_a_copy_of_the_world_is_refused_the_backup_of_the_original`, `a_copy_of_the_world_cannot_claim_its_backup_and_the_world_itself_can_through_changes_that_an_agent_follows`,
`a_copy_with_a_secret_of_its_own_cannot_claim_the_backup_whatever_its_token_and_addresses` and `a_copy_of_the_world_cannot_claim_a_backup_that_an_earlier_release_wrote`.

For the comparison: `a_copy_with_the_same_addresses_and_admin_token_cannot_claim_the_backup`, `a_world_that_has_gone_back_unseen_changes_nothing_in_its_backup_until_the_origin_is_deleted`,
`a_backup_that_an_earlier_release_wrote_is_continued_only_by_a_world_that_has_its_last_transactions` and `a_node_says_that_its_log_differs_only_where_it_has_another_transaction`.
On real processes there is `the_agent_of_a_copy_with_the_same_addresses_and_token_is_refused_the_backup_of_the_original`. The simulator makes the comparison whenever its agent starts, and fails if a sound world would be refused.

The mark's tests are in `crates/backup/tests/moments/marks.rs`. `a_copy_that_has_overtaken_the_backup_and_trimmed_its_logs_cannot_claim_it` was expected to fail until then.
There are also `a_mark_never_falls_and_outlasts_a_restart` and `a_snapshot_keeps_the_commands_and_the_marks_that_were_raised_last`, and the simulator checks the mark as it does the logs.
On three real nodes, a copy that had run until its logs were trimmed took the backup before this change, and was refused after it.

## Cost

The backup has one more object, which earlier releases ignore. If the admin token is replaced, or every address changes, while no agent runs, the next agent stops with an error until the operator deletes that object.
A live world whose nodes have all changed their addresses at once under release 0.2 looks like a copy, and needs a new location for its backup after the upgrade.

A world that has lost stored transactions while no agent ran has no new moments until the operator gives it a new location or deletes `origin`.
An agent starts only once some replica of every shard has answered that has reached the end of the backup. A node that does not answer delays its start by 1 s. Nodes take one more order.

The mark costs the directory one commit for each moment, and adds a kind of record to its log, a field to surveys and up to 16 bytes to a segment. A world whose directory alone has lost data while no agent ran is now refused too.
So is one for which 256 other series have been begun since its agent last ran. An agent that starts waits for the directory if no replica that answers has the mark and a log has been trimmed beyond the backup's end.

## Review

An independent review of the first fix found the copies that it accepted.

A second review reran the first case, which holds, and agrees that a copy with the same token at the same addresses cannot be told from the world.

An independent tester reran the first case on real processes after the branch was added, and it holds. It found [backup-890](backup-890-damaged-origin-counts-as-none.md).

An independent tester of the comparison restarted the agent 441 times on real processes, while nodes were killed, paused, wiped and drained, and saw no false refusal. Four copies that had diverged were refused.
It read the tests that the fix changed, and found each at least as strict as before. It found [backup-1220](backup-1220-standby-exits-after-a-loss-of-data.md) and [backup-1280](backup-1280-waiting-agent-reports-nothing.md), which the comparison caused.

An independent tester of the mark started agents 348 times on real processes, with two locations and a standby, under kills, power loss, wipes, pauses, isolation and slow disks. None was refused, and every acknowledged call was in the export. The longest run took 4 minutes.
The agents kept running after an accepted loss of data, a copy that had overtaken the backup was refused, and data folders of release 0.1 opened. The tester judged the changed tests to be at least as strict as before.
It found [backup-2460](backup-2460-marks-stall-a-slow-directory.md), which the mark had caused, and that segments with a mark had no golden files. Those are now in `crates/backup/tests/golden/format-2-marked`.

**Still open:** a copy at the live world's addresses, with its admin token or with a backup of an earlier release, is accepted if its logs pass and it meets one of these conditions.

- It has the backup's last mark, because it was made after the newest moment. It then lacks nothing that can be restored. The copy and the backup are exactly what the live world and its backup would be after a restart, so no rule can refuse one and accept the other.
- The backup has no mark, because only an earlier release has written to it. Nothing in such a backup says more than its logs do, and the live world looks the same after the upgrade. This ends within seconds of the first start of the live world's agent.
- It was made while the agent could not raise the mark, because the directory was stopped, out of reach or [pausing its marks](backup-2460-marks-stall-a-slow-directory.md) for stuck disks, and that lasted until the backup's end. Storing no moments meanwhile would close this, but would lose the live world's own transactions just when it is in trouble.
- Its directory has no writer when its agent starts, and every log is seen to pass through the backup's end. It then lacks nothing that is stored.
- Its agent has been writing to a copy of the backup itself, and has raised the shared series of marks beyond the live backup's.

The newest moments then become the copy's, and the live world's earlier ones can be restored with `--at` until they expire. The live world's agent stops with an error, unless its own logs pass.
`a_copy_with_the_same_addresses_and_another_token_cannot_claim_a_backup_that_an_earlier_release_wrote` is expected to fail.

## The last fix

Everything above is deleted, with its tests: the origin, the comparison and the marks. No copy is refused any more. Each has a [timeline](../timelines.md) of its own, and readers refuse to choose where the history forks.
That ends the open cases, but for a copy that lacks nothing while its original never stores again, which [the guarantees](../../docs/guarantees.md#backups) state as the fault model.
The tests are in `crates/backup/tests/moments/timelines.rs`, and `the_agent_of_a_copy_neither_hides_nor_expires_the_moments_of_the_original` runs on real processes.

## An agent deletes only from its own timeline

For a while an agent also deleted from timelines that had run on its world's data folders. A clone of whole disks at the world's addresses passed that test, and a clone of running machines had the world's timeline itself.
[Now only an operator deletes from an earlier timeline](../pruning.md), and an agent that cannot prove continuity begins a new one. That entry has the two histories that remain alike.
The tests are in `crates/backup/tests/moments/branches.rs` and `retention.rs`, and `no_agent_deletes_from_an_earlier_timeline_and_an_operator_only_when_asking_to` runs on real processes.
