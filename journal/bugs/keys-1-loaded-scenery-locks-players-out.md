# keys-1: Loading scenery from a staging world locks live players out

**Status:** fixed

## How it showed

An independent tester of the fixes to access and backups (a model) loaded one tree from a staging world with its own issuer. The live player 1001 then got `Forbidden`, because staging had a user 1001 too.

## Cause

A load of any exported file made every claim in `claims.ndjson`. It took the other world's issuers for this one's, which nothing tells it: an empty world may be the new home of those accounts, or be given a staging world's scenery before its launch.

## Fix

A load considers accounts only for the keys that its rows have or name. If this world does not know one of them, the load is refused until `--accounts keep` or `--accounts drop` says what is meant. `--accounts release` undoes a mistaken `keep` ([the design](../subject-keys.md#exports)).

Subjects' claims keep no issuer out, and are all made if the rows have or name a hashed key, which may be a second key.

## Test

`a_load_keeps_the_accounts_of_just_the_keys_that_it_names_whatever_rows_those_have` and `a_load_keeps_this_worlds_users_out_only_if_it_is_told_to_and_can_undo_that` in `crates/zonedb/tests/cluster/identities.rs`.

## Cost

Moving a world whose players have an issuer needs `--accounts keep`, unless the operator first loads `claims.ndjson`. That also moves the accounts that no row names.
