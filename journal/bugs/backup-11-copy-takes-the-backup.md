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
Nor does a backup of an earlier release say where it came from, so it belongs to the first agent of this release that reaches it.

## Test

`the_agent_of_a_copy_of_the_world_is_refused_the_backup_of_the_original`, `a_copy_of_the_world_cannot_claim_its_backup_and_the_world_itself_can_through_changes_that_an_agent_follows`

## Cost

The backup has one more object, which earlier releases ignore. If the admin token is replaced, or every address changes, while no agent runs, the next agent stops with an error until the operator deletes that object.

## Review

An independent review of the first fix found the copies that it accepted.

A second review reran the first case, which holds, and agrees that a copy with the same token at the same addresses cannot be told from the world.

**Still open:** a backup of an earlier release goes to the first agent of this release, and a staging copy is a likely place to run that release first. Such a backup holds no address and no token.
Refusing every first claim would stop the backup of every world at its upgrade, and refusing one whose logs are behind would refuse a world that has gone back. So start the live world's new agent first.
`a_copy_of_the_world_cannot_claim_a_backup_that_an_earlier_release_wrote` is expected to fail.
