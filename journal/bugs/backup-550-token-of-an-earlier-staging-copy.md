# backup-550: A client that outlives the refresh of a staging world keeps rows of the old copy

**Status:** partly fixed

## How it showed

A world's folder was copied, and the original then made ten more transactions. A tester spent 30 gold in the copy. The copy was replaced by a newer one with the same secrets, in which that had never happened.
The tester's client resumed with no reset, and went on showing 70 gold where a new subscription showed 100 (K5, S7).

It needs a refresh that keeps the staging world's signing secret, and a client that is not reloaded. The live world is not affected, and nor is a copy that `zonedb restore --copy` makes, which has a new history.

## Cause

Copied folders keep the id of their history, so both copies take the same tokens. [access-13](access-13-stale-token-kills-gateways.md) refuses a token whose positions were filled after it was sealed, but the live world filled these before.

## Fix

A seal names the cluster's [branch](../fencing.md), unless that is the first. A gateway resets a token of another branch that has been through as many moves as its own, or more. So a live cluster that moves as a whole keeps its streams.
Sealing the exact logical timestamps was rejected, because a gateway knows only a lower bound for a transaction that its feed leaves out.

**What is left:** a client also remembers its game by the history and the version. If the old copy had more publishes than the new one, the client is turned away until it is reloaded. By reading, it keeps the wrong schema if the copies have different games under one number.
And the token is still taken if the live world has itself moved as a whole between the two copies. Closing these needs a copy to show clients a history of its own, for which the nodes would have to record that the secret changed with the branch.

## Test

`a_token_of_an_earlier_copy_of_the_world_gets_a_reset` and `a_token_outlasts_the_moves_of_its_whole_cluster`, in `crates/gateway/tests/gateway/resuming.rs`.
`a_client_of_an_earlier_copy_of_the_world_is_welcomed_although_it_knows_a_later_game`, in `open_bugs.rs` there, is expected to fail.

## Cost

In a cluster that is a copy or has moved as a whole, each frame's seal is about 6 bytes longer.

## Review

An independent review tried five kinds of query on the gateway's core, with an old copy that had also moved as a whole. Each got one reset, and its next token was taken.
A token that names only empty logs gets no reset, which is harmless, because an empty log is the same in every copy.
