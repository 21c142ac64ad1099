# backup-11: The agent of a staging world took over the live world's backup

**Status:** partly fixed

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

## Test

`the_agent_of_a_copy_of_the_world_is_refused_the_backup_of_the_original`, `a_copy_of_the_world_cannot_claim_its_backup_and_the_world_itself_can_through_changes_that_an_agent_follows`,
`a_copy_with_a_secret_of_its_own_cannot_claim_the_backup_whatever_its_token_and_addresses` and `a_copy_of_the_world_cannot_claim_a_backup_that_an_earlier_release_wrote`.

For the comparison: `a_copy_with_the_same_addresses_and_admin_token_cannot_claim_the_backup`, `a_world_that_has_gone_back_unseen_changes_nothing_in_its_backup_until_the_origin_is_deleted`,
`a_backup_that_an_earlier_release_wrote_is_continued_only_by_a_world_that_has_its_last_transactions` and `a_node_says_that_its_log_differs_only_where_it_has_another_transaction`.
On real processes there is `the_agent_of_a_copy_with_the_same_addresses_and_token_is_refused_the_backup_of_the_original`. The simulator makes the comparison whenever its agent starts, and fails if a sound world would be refused.

## Cost

The backup has one more object, which earlier releases ignore. If the admin token is replaced, or every address changes, while no agent runs, the next agent stops with an error until the operator deletes that object.
A live world whose nodes have all changed their addresses at once under release 0.2 looks like a copy, and needs a new location for its backup after the upgrade.

A world that has lost stored transactions while no agent ran has no new moments until the operator gives it a new location or deletes `origin`.
An agent starts only once some replica of every shard has answered that has reached the end of the backup. A node that does not answer delays its start by 1 s. Nodes take one more order.

## Review

An independent review of the first fix found the copies that it accepted.

A second review reran the first case, which holds, and agrees that a copy with the same token at the same addresses cannot be told from the world.

An independent tester reran the first case on real processes after the branch was added, and it holds. It found [backup-890](backup-890-damaged-origin-counts-as-none.md).

An independent tester of the comparison restarted the agent 441 times on real processes, while nodes were killed, paused, wiped and drained, and saw no false refusal. Four copies that had diverged were refused.
It read the tests that the fix changed, and found each at least as strict as before. It found [backup-1220](backup-1220-standby-exits-after-a-loss-of-data.md) and [backup-1280](backup-1280-waiting-agent-reports-nothing.md), which the comparison caused.

**Still open:** a copy at the live world's addresses, with its admin token or with a backup of an earlier release, is accepted if each of its shards meets one of two conditions.

- It has the backup's last transaction, because the copy was made after that. The copy then lacks nothing that is stored, and is just what the live world would be after a restart. Nothing in the backup or the copy says that another world is running.
- It has overtaken the backup, and has trimmed its log beyond the backup's end. So does the live world whenever its agent is away for longer than the nodes keep their logs.
  Refusing that would stop a backup after every such outage. Comparing the age of the backup with the retention was rejected, because one wrong clock would stop the live world's agent.
  A mark that the agent renews in the directory would outlast trimming. It has not been built, since it would make the backup write to the world that it copies.

In both cases the newest moments become the copy's, and the live world's earlier ones can be restored with `--at` until they expire. The live world's agent stops with an error, unless its own logs pass in the same way.
`a_copy_that_has_overtaken_the_backup_and_trimmed_its_logs_cannot_claim_it` and `a_copy_with_the_same_addresses_and_another_token_cannot_claim_a_backup_that_an_earlier_release_wrote` are expected to fail.
