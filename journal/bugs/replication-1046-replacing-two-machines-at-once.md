# replication-1046: The runbook for replacing a machine, used on two at once, loses committed calls

**Status:** partly fixed

## Where it stands

`zonedb adopt` no longer clears a folder once a peer has heard of a later state of it, or of a successor whose replicas had all caught up ([marks-4](marks-4-adopt-clears-a-snapshot-from-before-the-upgrade.md)).
`a_folder_whose_successor_has_caught_up_cannot_be_adopted`, in `crates/node/tests/node/old_disks.rs`, lost calls before that.

In a cluster of over three nodes, a replacement's versions used to erase that evidence, since a peer kept only the greatest. From cluster version 2 it also keeps the last version of a whole disk, and sends that with each answer to an inquiry.
`an_old_copy_cannot_be_adopted_after_a_replacement_that_has_not_caught_up` shows it. The stored record has about 20 more bytes for each node that is being refilled.

A replacement may have caught up in some shards while it waits in others, which need the former folder. From cluster version 2 it tells its peers of the first kind once a second, and they store that.
An adopted folder that has missed that process is then doubted in just those shards. `a_former_folder_is_adopted_only_for_the_shards_in_which_its_replacement_has_not_caught_up` shows it. A peer stores about 15 bytes for each such shard, until the node is whole.

A falsely adopted folder hears both kinds of evidence with the answers to its own inquiry. It used to answer as undoubted before those, and so vouched for a disk that had gone back unnoticed.
It now answers as doubted until every voter has answered it ([x-early-answer](x-early-answer-unchecked-disk-vouches.md)). Without that, the old disk became the writer in `a_falsely_adopted_folder_does_not_vouch_for_a_disk_that_has_gone_back_unnoticed`, in `crates/node/tests/node/names.rs`.

## What is left

Since release 0.5 the command states this risk and requires `--no-disk-was-restored`, and no release runs unfinalized beside 0.3. The false word is part of the fault model ([healing](../healing.md)).

A false adoption beside a second bad disk still loses calls if no node that answers has heard of a later state. These histories leave the same disks and messages:

- C is down. A stops, its folder is copied and adopted, and B is emptied. The command exists for this one.
- The same, but A and B commit between the copy and the stop.

Only A's overwritten disk and B's emptied one ever had those calls. Refusing both would remove `zonedb adopt`, and the restore from folders that would take its place loses the same calls. No fix is left to try.
`a_copy_cannot_be_adopted_although_no_peer_has_heard_of_a_later_state` is expected to fail.

Until an upgrade is finalized, a peer stores only the greatest version of each disk, because release 0.3 must still read that record. So these histories also leave the same disks, once the peers have restarted:

- A's folder is put aside, and an empty replacement runs without catching up. The folder is then adopted, as the runbook says.
- The same, but what is adopted is an older copy of that folder.

`nor_can_it_before_an_upgrade_is_finalized` is expected to fail. Release 0.3 has the same loss, and `finalize` ends it.

A peer that already runs this release could keep the evidence in memory until it restarts. `nor_can_it_before_an_upgrade_is_finalized_if_no_peer_has_restarted` shows that case, and is expected to fail.
The message that carries the evidence takes cluster version 2, and a peer cannot tell which release the adopted folder runs. So [our attempt](replication-1046-remember-whole-versions.patch) puts the remembered version in the header, in place of the greatest, when the other disk is older than it.
With that patch the test passes, and so does the node's suite. **It is not merged.** We had no time to run it on real processes, beside release 0.3 or in the simulator, and by reading it has a flaw and two limits:

- The header has room for one version. A stand-in that goes back to the moment between its catching up and its first stored version would hear only the older one, and would no longer be doubted.
- A peer that restarts forgets, and an upgrade restarts every peer.
- It remembers only versions that this release has marked as a whole disk's.

By reading, one moment remains after `finalize` too. If only a node outside a shard has the last whole version, an adopted folder hears it with the answer to an inquiry in another shard, and may have started in the first by then. That has no test.

Two lost disks of three need a restore even if the third has everything. In one history, C is cut off from A and B, whose disks are then lost. In the other, A and B commit a call in between. C's disk and memory are the same in both.
`two_lost_disks_are_filled_from_a_third_that_has_everything`, in `crates/node/tests/node/limits.rs`, is expected to fail.

## How the first cases ended

Every empty, copied or moved folder is now doubted at any address, and a group does not start on a doubted majority. `any_two_of_empty_folders_and_old_copies_wait_at_any_address`, in `crates/node/tests/node/doubts.rs`, has the cases that had remained, and `crates/zonedb/tests/cluster/adopting.rs` runs them on real processes. [disk-identity.md](../disk-identity.md) has the rule. The sections below describe the earlier, partial fixes, which it replaced.

## How it showed

An independent tester found it on real processes. One of three nodes was cut off while 20 calls committed. The other two froze, and both were replaced with `--id` and an empty folder. `zonedb status --check` passed, and the calls were gone. The old nodes then stopped with an error that said to empty their folders, which had the only copies.

## Cause

The two empty replicas heard each other and the third, and took their floor from the third. After two lost disks there is nothing better to do. But a replaced machine may have its disk intact, and the runbook said without any limit that no committed call is lost.

## Fix

An empty replica now waits if the empty voters are a majority and the id of one of them has ever been taken over from another address. Its incarnation shows that, so the wait outlasts restarts. A replica that started empty counts as empty until it reaches its floor. At first it forgot that when it restarted with a part of the log. It now stores the fact with its term and vote, and removes it in the write that brings its log to the floor. The rule only adds a wait, so it cannot make the rule for restarts unsafe. Two disks that are lost on nodes which have never moved are filled from the third, as before.

The wait ends when a replacement is started with its former folder, or when `zonedb stop-waiting` names the replaced nodes. `zonedb status` says both. The old node's error says to keep its folder.

Our first attempt let the directory go on, since only it can list the replacements' addresses for an operator. On real processes it lost a publish, and the zone whose folder had come back then waited for a game that the map lacked. So the directory waits too, and the replica that has stayed reports the wait and passes on the override. The directory goes on only if none of its voters is at its listed address, since no override could then reach it. That work also showed [replication-1260](replication-1260-a-directory-behind-its-nodes-map.md).

**What remains.** These cases still go on without a word, and the runbook says so.

- Both replacements start from old copies of their folders, and one copy has all that the third replica knows to have committed. Every running process is then in the same state as after a move of two nodes with their folders, which must work. So no fix is left to try. Older copies at new addresses now wait, by the fix of [replication-1483](replication-1483-one-empty-replacement-and-one-old-copy.md).
- One replacement starts from an old copy at the address where its node last ran ([replication-1483](replication-1483-one-empty-replacement-and-one-old-copy.md), which has its own test).
- Both replacements start empty at the old addresses. That looks just like two lost disks, so the only possible fix is to wait after those too. We tried that. On real processes the shard then waited, and lost nothing once a former folder was back. But no shard was filled from its last copy any more without `--accept-data-loss`, even when that copy was complete or had been put back as the runbook says. Seven tests of lost files in `crates/zonedb/tests/cluster/lost_files.rs`, which rely on that, failed, and so did `two_disks_that_are_lost_in_place_are_filled_from_the_third`. We undid it. No other fix is left to try.

## Test

The tests are in `crates/node/tests/node/fencing.rs`. `two_empty_replacements_wait_until_a_former_folder_is_back` is the tester's case, with a restart of every node during the wait. The tests after it cover a replacement beside a lost disk, a replacement that is half filled, the override, a directory whose nodes have all moved, and two disks that are lost in place. `a_shard_with_two_empty_replacements_goes_on_when_the_risk_is_accepted` runs the override on real processes. `a_replacement_that_has_only_the_start_of_the_log_counts_as_empty_after_a_restart` failed until the fact was stored.

Two tests are expected to fail, one for each other case that remains: `two_replacements_with_old_copies_of_their_folders_wait` and `two_empty_replacements_at_the_old_addresses_wait`.

## Cost

After two machines have really been lost, their replacements at new addresses need the override. So do two lost or damaged disks if one of their nodes has ever moved, or was converted from release 0.1 by release 0.2.0. Nodes have two new messages, and an answer to a starting replica has one more byte. So has the stored state of a replica that is being filled.

## Review

An independent tester reran the first case on real processes, and it held. Returning one former folder under load lost nothing with three replicas, with five, and on a world that was upgraded from release 0.1. The override ended the wait in clusters of 3, 5 and 6 nodes. No needless wait came after an upgrade or on a site that had moved. The tester found one regression, [replication-1480](replication-1480-one-override-undoes-another.md), which is fixed, and one more case that remains, [replication-1483](replication-1483-one-empty-replacement-and-one-old-copy.md).

After the fixes of replication-1482, replication-1483 and replication-1600, an independent tester ran their first cases, which failed before and held after. All 28 scripts for replication and storage held. The tester also ran 125 random rounds under load with 1, 3 and 5 replicas, which had kills, moves, lost disks, drains and double replacements. Those rounds, six upgrades from release 0.1 and five restores lost nothing, and never waited without end. Two new waits were seen, both within the recorded cost of [replication-1483](replication-1483-one-empty-replacement-and-one-old-copy.md).

## Release 0.5

No cluster runs at version 1 any more, so the cases from before a finalizing are gone, with their two tests. A folder that release 0.3 has written lacks the whole versions until its node has heard its peers once.
