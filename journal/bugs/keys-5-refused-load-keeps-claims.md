# keys-5: A refused load keeps its claims

**Status:** fixed

## How it showed

An independent tester of the fixes to access and backups (a model) had a load of 12 players refused for one claim. It said that nothing was loaded, but this world's users of the other 11 subjects got `Forbidden`.

## Cause

A load checked its claims by making them.

## Fix

It reads them all before it makes any. A load can still be killed or fail after that, and then leaves claims as it leaves rows. So its claims to accounts are only reserved until those sign in. The same command finishes the load, and a load of `claims.ndjson` with `--accounts release` frees the keys, as the error says.

A load does not release keys by itself, since the load of another table's file may rely on the same ones.

## Test

`a_load_that_is_refused_for_one_claim_makes_none` and `a_load_keeps_this_worlds_users_out_only_if_it_is_told_to_and_can_undo_that` in `crates/zonedb/tests/cluster/identities.rs`, and `a_reserved_key_can_be_released_until_its_owner_has_claimed_it` in `crates/shard/tests/shard/registry.rs`.

## Cost

A load takes one more transaction for each claim, and a reserved key has one more entry in the registry. Nodes of release 0.3 cannot reserve, so the claims of a load before `finalize` cannot be released.
