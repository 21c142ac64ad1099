# backup-550: A client that outlives the refresh of a staging world keeps rows of the old copy

**Status:** fixed

## How it showed

A world's folder was copied, and the original then made ten more transactions. A tester spent 30 gold in the copy. The copy was replaced by a newer one with the same secrets, in which that had never happened.
The tester's client resumed with no reset, and went on showing 70 gold where a new subscription showed 100 (K5, S7).

It needs a refresh that keeps the staging world's signing secret, and a client that is not reloaded. The live world is not affected, and nor is a copy that `zonedb restore --copy` makes, which has a new history.

## Cause

Copied folders keep the id of their history, so both copies take the same tokens. [access-13](access-13-stale-token-kills-gateways.md) refuses a token whose positions were filled after it was sealed, but the live world filled these before.

## Fix

A seal names the cluster's [branch](../fencing.md), unless that is the first. A gateway resets a token of another branch that has been through as many moves as its own, or more. So a live cluster that moves as a whole keeps its streams.
Sealing the exact logical timestamps was rejected, because a gateway knows only a lower bound for a transaction that its feed leaves out.

That left a client's memory of its game, which goes by the history and the version. If the old copy had more publishes than the new one, the client was turned away, and it kept the wrong schema if both had as many.
The token was also still taken if the live world had moved as a whole between the two copies.

So a copy now shows clients a history of its own. Nodes that all move at once, and have a new secret, mark their new branch as a copy's, and gateways mix such a branch into the history that they name and seal.
Clients of every release then treat a refreshed staging world as they do a restored one. Mixing in every branch was rejected, because a live cluster that moves would lose its streams.
Nodes cannot tell that the secret has changed if their folders have format 2, which did not record it. Such a copy has only the first protection.

## Test

In `crates/gateway/tests/gateway/resuming.rs`: `a_token_of_an_earlier_copy_of_the_world_gets_a_reset`, `a_token_outlasts_the_moves_of_its_whole_cluster`,
`a_client_of_an_earlier_copy_of_the_world_is_welcomed_to_another_history_whatever_game_it_knows` and `a_token_of_an_earlier_copy_gets_a_reset_although_the_live_world_has_since_moved_as_a_whole`.
`a_gateway_that_is_left_running_through_a_refresh_of_a_staging_world_stops_and_says_why` checks that real nodes mark their branch.

## Cost

In a cluster that is a copy or has moved as a whole, each frame's seal is about 6 to 10 bytes longer. A copy that moves as a whole resets its clients once, and so does a live cluster that changes its secret and all its addresses in one step.

## Review

An independent review tried five kinds of query on the gateway's core, with an old copy that had also moved as a whole. Each got one reset, and its next token was taken.
A token that names only empty logs gets no reset, which is harmless, because an empty log is the same in every copy.

An independent tester refreshed a staging world twice on real processes, with killed processes and a wiped node. The fix held.
