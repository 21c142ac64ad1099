# backup-2990: `stop-waiting` can make a backup count as forked, although the named nodes have come back

**Status:** partly fixed

## How it showed

In one simulated run, all three nodes restarted, and two of them were named in `stop-waiting`. One of those came back with its disk before the directory had a writer.
Readers of the backup then refused with "the backup's history forks", although no copy of the world had been backed up.

## Cause

The directory records each start of the logical clock with a floor, which should be above every log. The roll call (`crates/node/src/node/roll_call.rs`) left out a named node until that node answered the roll call itself,
whatever else had been heard from it. With both others named, the writer proposed the timeline at once, with the floor of its own logs. The answer that came about 15 ms later had a stamp that was 188 ms higher.
The backup had stored transactions above the floor, so the new timeline could not be shown to follow the old one. That the new timeline had no moment yet played no part.

The reader is right to refuse, since an old copy of the world leaves the same record.

## Fix

The roll call leaves out a named node only while that node and the writer do not hear each other. The nodes that have just elected the writer do, so they are always awaited.

The first candidate awaited a named node again as soon as it asked for the clock. It was not kept, because a node that can send but not hear asks for ever and never answers, and would have stopped every zone whatever the operator said.
A named node that really is gone, and alone had the last stored transaction, still forks the history, as [the manual](../../docs/operating/backup.md) says.

## Test

`a_timeline_begins_above_the_logs_of_nodes_that_were_given_up_and_have_come_back` in `crates/node/tests/node/restoring.rs` fails without the fix.
`a_node_that_was_given_up_and_can_send_but_not_hear_does_not_hold_up_the_clock` is beside it.
`a_restart_is_no_fork_if_the_next_agents_clock_is_far_behind` in `crates/backup/tests/moments/open_bugs.rs` is expected to fail.

## Cost

A named node that goes away during the roll call delays the clock by up to a second.

## The other needless forks

The directory remembers 256 starts, so more restarts within `--keep` forked the history. A reader now completes a timeline's lineage from those of its ancestors, and only 256 restarts without any agent do that.
The test is `timelines_read_as_one_although_the_directory_has_forgotten_the_earlier_starts`. [backups-5](backups-5-corrected-clock-forks-the-backup.md) ended the fork for a clock that goes back after a restart.
A clock that goes back across a restart leaves the same objects as a copy that ran beside an idle world, so readers still ask.

## A restart while a shard waits for its disk

Seed 61900150 of the simulator's `--focus backup` fails with this refusal. Two nodes commit in shard 1 while the third is cut off, and the agent stores that. Both disks then go back to older copies, so the shard waits for a former disk. All nodes restart before that disk is back.
The roll call hears every node, and rightly finds that the shard's logs end about 0.4 s before the backup does. That the new timeline has no moment plays no part.

The store is then the same as if the operator had gone on with the old disks, which must count as a fork (`one_shard_that_has_gone_back_beside_a_later_one_forks_the_backup`). Nothing is lost, and `--timeline` reads every moment.
A real agent ends the fork if the shard comes back whole. The simulator has no such step, since that is in `crates/zonedb/src/backup/witness.rs`, and its judge allows no fork at any time. Neither has been changed, so the seed still fails.

Seed 71000184 of `--focus migrations` fails in the same way on `2b2f7e5c`. Shard 1 commits on two nodes while the third is cut off. One of the two disks goes back and the other is wiped, and all nodes restart before the former disk returns. The shard's logs then end about 1.4 s before the backup does.

Since [quill-2](quill-2-play-beside-a-lost-zone.md), a shard forks the history only once the new timeline has some of its log. So there is no fork while it waits.
`a_restart_is_no_fork_while_a_shard_waits_for_its_disk`, in `crates/backup/tests/moments/outages.rs`, was expected to fail until then. When the disk is back, readers refuse for up to 5 s, until the agent has stored its proof.
