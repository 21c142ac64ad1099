# apps-3: Accounts of two issuers share one character

**Status:** partly fixed, and no fix of the rest is possible

## How it showed

An independent tester of the clients (a model) gave `--jwt-issuer` twice. The second issuer's users `1001` and `ada` spent the gold of the first's.

## Cause

The key and its claim came from `sub` alone, which is unique only within an issuer.

## Fix

The key's home also records the first account, that is issuer and subject, and another is refused. `--jwt-issuer-alias` says that two issuers have the same users ([the design](../subject-keys.md#issuers)).

Release 0.3 recorded no issuer, so the operator must say whose its keys are. `zonedb load --subjects FILE --issuer ISS` says it for each subject, and works before the nodes are upgraded. A flag that named one issuer for all of them [failed](stores-7-original-issuer-was-a-guess.md).

Without that list, such a key still goes to the first account that signs in. A world in which one issuer's user `1001` made the rows has the same bytes as one in which the other's did, so no rule can admit the owner and refuse the stranger.
Refusing both would lock out every player of a world with two issuers at its upgrade, even if no subject is shared. It would also miss the usual case, in which each gateway takes one issuer and knows of no other.

## Test

`a_key_is_its_first_accounts_whether_or_not_the_subject_is_hashed` in `crates/gateway/tests/gateway/key_claims.rs`. `an_export_and_a_load_leave_each_key_with_its_account` and `a_key_without_an_account_goes_only_to_the_issuer_that_the_operator_has_named` in `crates/zonedb/tests/cluster/identities.rs`.
`a_key_without_an_account_is_kept_from_a_stranger_although_no_issuer_is_named` there shows what is left, and is expected to fail.

## Cost

An account with an issuer has three more entries in the registry. Its first sign-in takes one more commit, and its first at each gateway thread one more round trip. A number's first sign-in needs its key's home. An operator who renames an issuer must give the alias.
