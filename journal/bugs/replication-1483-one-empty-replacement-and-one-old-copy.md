# replication-1483: One empty replacement and one from an old copy lose committed calls

**Status:** fixed

## How it ended

A copy is now noticed by its inode, and a rollback in place by the versions that peers have heard. The tests are `a_disk_that_has_gone_back_in_place_waits_beside_an_empty_one_and_cannot_be_adopted`, in `crates/node/tests/node/doubts.rs`, and those in `crates/zonedb/tests/cluster/adopting.rs`. Beside an empty disk, a rollback that leaves no evidence now makes the shard wait, since [no disk vouches for itself](../no-disk-vouches.md). `a_disk_that_has_gone_back_unnoticed_waits_beside_an_empty_one`, in `crates/node/tests/node/old_disks.rs`, shows that. The cost is an operator's word after every restart beside a lost disk. [disk-identity.md](../disk-identity.md) has the rule. The sections below describe the earlier, partial fixes, which it replaced.

## How it showed

An independent tester of the fix for [replication-1046](replication-1046-replacing-two-machines-at-once.md) found it on real processes. It is the same case, except that one of the two replacements starts from an earlier copy of its folder. After 21 calls had committed, `zonedb status --check` passed and the next call counted 2. Under load, each player lost about 140 calls. The fix did not cause it, but its list of remaining cases left it out.

## Cause

A group waited for a former folder only if its empty voters were a majority, and one of three is not.

## Fix

A folder that takes its id over at a new address is now in doubt until its log reaches its floor. Each replica stores that, so it outlasts a restart. A group waits for a former folder in two more cases.

- Some voter is empty, and the voters that are empty or in doubt are a majority.
- A majority is in doubt, and each of those logs ends before an entry that some replica knows to have committed. One of any majority has each commit, so at least one of those folders must be old. This catches two old copies, unless the third replica is as far behind as they are.

A folder is not in doubt if it starts at the address where its node last ran. So a former folder that is put in the place of a replacement's still ends the wait. Nor is it in doubt if the whole cluster moves, as for a staging world, in which one copy may well be damaged.

Our first attempt counted a voter as empty if its id had ever been taken over and it had not finished its start. A former folder that was put back is such a voter too, so it no longer ended the wait, and three tests failed. We undid that.

**What remains.** An old copy is not noticed if it starts at the address where its node last ran, or if the whole cluster moves. No fix is left to try for either. Take a node that restarts in place while another machine is replaced. Every running process is in the same state whether its folder is current or is a copy from before the last calls. A wait would therefore also follow a power cut that destroys one machine, which a shard must survive by itself. A cluster that moves as a whole with one damaged folder is the same case, and may be meant as a copy.

## Test

The tests are in `crates/node/tests/node/fencing.rs`. `an_empty_replacement_and_one_with_an_old_copy_of_its_folder_wait` is the tester's case. It failed before the fix, and so did `replacements_with_old_copies_wait_through_restarts_until_a_former_folder_is_back`. The four tests after that one cover the override and the moves that must not wait.

`an_empty_replacement_and_an_old_copy_at_the_old_address_wait` shows what remains, and is expected to fail.

## Cost

If one node moves with its latest folder, and another replica of the same shard starts empty before it has caught up, the shard now waits. It used to go on, and rightly so. `zonedb status` names both nodes, and `zonedb stop-waiting` then loses nothing. An answer to a starting replica has one more number, and the stored state of a replica in doubt has one more byte.

## Review

An independent tester ran the first case, which failed before the fix and held after it. The same review's scripts, 125 random rounds under load, upgrades and restores lost nothing and never waited without end ([replication-1046](replication-1046-replacing-two-machines-at-once.md#review) has the details). Two new waits were seen, both within the cost above. A hole in the fix, [replication-2002](replication-2002-a-crash-ends-the-doubt-about-a-copy.md), was found afterwards and is fixed.
