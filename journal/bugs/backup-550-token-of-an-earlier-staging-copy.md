# backup-550: A client that outlives the refresh of a staging world keeps rows of the old copy

**Status:** open

## How it showed

A world's folder was copied, and the original then made ten more transactions. A tester spent 30 gold in the copy. The copy was replaced by a newer one with the same secrets, in which that had never happened.
The tester's client resumed with no reset, and went on showing 70 gold where a new subscription showed 100 (K5, S7).

It needs a refresh that keeps the staging world's signing secret, and a client that is not reloaded. The live world is not affected, and nor is a copy that `zonedb restore --copy` makes, which has a new history.

## Cause

Copied folders keep the id of their history, so both copies take the same tokens. [access-13](access-13-stale-token-kills-gateways.md) refuses a token whose positions were filled after it was sealed, but the live world filled these before.
By reading, the client also keeps its schema if the two copies have different games under one version number.

## Fix

None has been built. Two were weighed:

- A seal could hold the exact logical timestamps of its positions. But a gateway knows only a lower bound for a transaction that its feed leaves out, so it would reset honest clients (S6).
- The history that clients see could include the cluster's [branch](../fencing.md), which would cover the schema too. But a live cluster that moves to new addresses also begins a branch, and its clients must not be reset.
  The nodes would have to record that the secret changed with the branch, and gateways would have to wait for the branch before they serve.

## Test

`a_token_of_an_earlier_copy_of_the_world_gets_a_reset`, in `crates/gateway/tests/gateway/open_bugs.rs`, is expected to fail.

## Cost

None.
