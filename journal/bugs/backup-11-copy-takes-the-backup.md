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

No rule can refuse a copy with the same token at the same addresses. It gives the agent just the answers of the world itself, started again from an old copy of its folders, and that world must be backed up.

The agent also asks the nodes for their [branch](../fencing.md), which changes when they all move at once, and is marked as a copy's if their secret changed then. Such a copy is refused another branch's backup, whatever its token and addresses.
A backup of an earlier release does not say where it came from, so only a world that has never moved as a whole may continue one. Every copy that was made by the documented steps has moved.

## Test

`the_agent_of_a_copy_of_the_world_is_refused_the_backup_of_the_original`, `a_copy_of_the_world_cannot_claim_its_backup_and_the_world_itself_can_through_changes_that_an_agent_follows`,
`a_copy_with_a_secret_of_its_own_cannot_claim_the_backup_whatever_its_token_and_addresses` and `a_copy_of_the_world_cannot_claim_a_backup_that_an_earlier_release_wrote`.

## Cost

The backup has one more object, which earlier releases ignore. If the admin token is replaced, or every address changes, while no agent runs, the next agent stops with an error until the operator deletes that object.
A live world whose nodes have all changed their addresses at once under release 0.2 looks like a copy, and needs a new location for its backup after the upgrade.

## Review

An independent review of the first fix found the copies that it accepted.

A second review reran the first case, which holds, and agrees that a copy with the same token at the same addresses cannot be told from the world.

An independent tester reran the first case on real processes after the branch was added, and it holds. It found [backup-890](backup-890-damaged-origin-counts-as-none.md).

**Still open:** a copy in a network of its own, at the live world's addresses and with its admin token, which no rule can refuse. For a backup of an earlier release the same addresses are enough.
`a_copy_with_the_same_addresses_and_admin_token_cannot_claim_the_backup` and `a_copy_with_the_same_addresses_and_another_token_cannot_claim_a_backup_that_an_earlier_release_wrote` are expected to fail.
Either could pass only if an agent also stopped for a live world that looks the same, until an operator had vouched for it.
