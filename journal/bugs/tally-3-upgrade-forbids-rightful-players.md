# tally-3: During the upgrade, new gateways forbid rightful players

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of the promises (a model) upgraded one machine of three in a world with a provider, after `zonedb sole-issuer`, as the changelog says. The new gateway answered `Forbidden` to 10 of 12 loaded players, and to 6 of 12 newcomers whose numbers were the keys of trees. A gateway of release 0.5 let them all in.

## Cause

The fix of [sockets-8](sockets-8-provider-takes-an-own-keys-player.md) gave the old request `ClaimUnused` a second meaning for accounts, and sent it at any cluster version. A writer of release 0.5 answers by the first meaning: it refuses a key that any table has, and knows no sole issuer.

## Fix

Until the upgrade is finalized, a gateway checks such a refusal itself (`gateway/src/key_claims/refusal_check.rs`). It reads the home's record of a sole issuer, and searches for the key in the players' tables. If the present rule allows the claim, it sends a plain `Claim`.
Sending that `Claim` unchecked would have been shorter, but would have left sockets-8 open until `finalize`.

The search and the claim are two transactions. So until `finalize`, a player's row that a backend makes between them does not count. A refused sign-in also costs two or three more round trips.

## Test

`a_refusal_that_may_be_of_release_0_5_is_checked_by_the_present_rule` in `crates/gateway/tests/gateway/key_claims.rs`. It fails without the fix, and the tester's script now holds.
