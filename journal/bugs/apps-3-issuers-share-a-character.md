# apps-3: Accounts of two issuers share one character

**Status:** partly fixed

## How it showed

An independent tester of the clients (a model) gave `--jwt-issuer` twice. The second issuer's users `1001` and `ada` spent the gold of the first's.

## Cause

The key and its claim came from `sub` alone, which is unique only within an issuer.

## Fix

The key's home also records the first account, that is issuer and subject, and another is refused. `--jwt-issuer-alias` says that two issuers have the same users ([the design](../subject-keys.md#issuers)).

One case is left. Release 0.3 recorded no issuer, so each of its keys goes to the first account that signs in after the upgrade.

## Test

`a_key_is_its_first_accounts_whether_or_not_the_subject_is_hashed` in `crates/gateway/tests/gateway/key_claims.rs`, and `an_export_and_a_load_leave_each_key_with_its_account` in `crates/zonedb/tests/cluster/identities.rs`.

## Cost

An account with an issuer has three more entries in the registry. Its first sign-in takes one more commit, and its first at each gateway thread one more round trip. A number's first sign-in needs its key's home. An operator who renames an issuer must give the alias.
