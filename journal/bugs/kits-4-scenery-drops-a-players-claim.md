# kits-4: A tree with a player's key makes a load drop that player's claim

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) loaded trees 1 to 20 into a new world, and then the exported players. Another issuer's user 7 spent player 7's gold, and the owner got `Forbidden`.

## Cause

The first fix of keys-1 guessed that a key with any row in this world is one of its players', and made no claim to it.

## Fix

That guess is gone. The operator now says whether the file's accounts are this world's, and `--accounts keep` reserves all their keys.

## Test

`a_load_keeps_the_accounts_of_just_the_keys_that_it_names_whatever_rows_those_have` in `crates/zonedb/tests/cluster/identities.rs`. It used to demand the guess.

## Cost

`keep` also takes a key of release 0.3 whose player has not signed in since, which matters only if that player has another issuer. `zonedb load --subjects --issuer` protects such keys beforehand, and `--accounts release` frees them afterwards.
