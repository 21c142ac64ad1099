# keys-1: Loading scenery from a staging world locks live players out

**Status:** partly fixed

## How it showed

An independent tester of the fixes to access and backups (a model) loaded one tree from a staging world with its own issuer. The live player 1001 then got `Forbidden`, because staging had a user 1001 too.

## Cause

A load of any exported file made every claim in `claims.ndjson`.

## Fix

A load claims accounts only for the keys that its rows have or name. It never claims one for a key that already has rows in this world, and says how many such keys it has left. Subjects' claims keep no issuer out, and are all made if the rows have or name a hashed key, which may be a second key.

## Test

`a_load_claims_no_account_for_a_key_that_it_does_not_name_or_that_has_rows_here` in `crates/zonedb/tests/cluster/identities.rs`.

## Cost

To move the accounts that no row names, the operator loads `claims.ndjson` itself. A key that a loaded row has or names is still claimed against this world's future users, and no command removes a claim.
