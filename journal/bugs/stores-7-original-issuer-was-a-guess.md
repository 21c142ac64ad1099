# stores-7: A flag for the issuer of old keys locks out new users whose number some scenery has

**Status:** fixed

## How it showed

A fix of apps-3 added `--jwt-original-issuer`, which gave one issuer every key that had rows and no account. An independent tester of the fixes (a model) found that it kept a second issuer's new users out wherever scenery had their number.

## Cause

Whether a key has rows says nothing of whether it is a player's.

## Fix

The flag is gone, and was in no release. The operator lists the old players with `zonedb load --subjects FILE --issuer ISS`, which guesses nothing.

## Test

`a_key_without_an_account_goes_only_to_the_issuer_that_the_operator_has_named` in `crates/zonedb/tests/cluster/identities.rs`.

## Cost

The operator needs the first issuer's list of users.
