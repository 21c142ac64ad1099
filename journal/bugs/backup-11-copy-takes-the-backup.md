# backup-11: The agent of a staging world took over the live world's backup

**Status:** partly fixed

## How it showed

A copy of the folders, with its own secrets, was backed up to the live location. A restore then gave the copy's rows.

## Cause

A copy keeps the cluster's id, which was all that the agent compared.

## Fix

The backup has an object `origin`, with short fingerprints of the agent's admin tokens, its `--join` and the nodes' addresses. An agent that shares neither a token nor addresses with it is refused.
That is the rule by which a data folder knows that it is in a copy. The running agent keeps the record up to date, so tokens can be rotated and nodes replaced.

A new cluster id for the copy was rejected: the id is in every stored file, and a node that is emptied in the copy cannot know that it is in one.
A copy at the very same addresses, in a network of its own, cannot be told from the original with new secrets.

## Test

`the_agent_of_a_copy_of_the_world_is_refused_the_backup_of_the_original`, `a_copy_of_the_world_cannot_claim_its_backup_and_the_world_itself_can_through_any_single_change`

## Cost

The backup has one more object, which earlier releases ignore. If the token and all addresses change at once, the operator must delete it, as the error says.

## Review

An independent review read the rule against rotations and two agents, and found no way to lock the live agent out once it has written `origin`.

**Still open:** a copy at the same addresses is accepted. So is a copy that keeps the admin token, against the runbook, and one that reaches a backup without `origin` before the upgraded agent does.
`a_copy_at_the_same_addresses_cannot_claim_the_backup` is expected to fail.
