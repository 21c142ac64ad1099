# keys-4: Looking at a player's view with `--as` locks that player out

**Status:** fixed

## How it showed

An independent tester of the fixes to access and backups (a model) ran `zonedb subscribe --as 1001` after an upgrade, with two issuers. The second issuer's player 1001 got `Forbidden` from then on.

## Cause

The command signs as the first issuer, and the gateway claimed the key for that issuer as it would for a player.

## Fix

The command's token has the claim `zonedb_operator`. A gateway takes such a token for no issuer's account, if its own shared secret has verified it.

## Test

`an_operator_acts_as_any_issuers_player_and_claims_it_for_none` in `crates/zonedb/tests/cluster/identities.rs`.

## Cost

Whoever has `jwt-secret` can act as any issuer's player, as it could already by naming that issuer.
