# latch-6: A backend that makes newcomers' rows locks them out, if it takes the upgrade step `zonedb_operator`

**Status:** fixed

**Class:** other broken promise

## How it showed

An independent tester of sign-in (a model) found it on real processes. A backend called as a provider's player before that player's first sign-in. Each such player then got `Forbidden`.

## Cause

An operator's token claims no key, so the row has no issuer on record. The guide had that rule, but the upgrade step left out what follows from it.

## Fix

Only the guide and the upgrade step changed, since the slip was theirs: such a backend also needs `zonedb sole-issuer`. With several issuers it leaves `zonedb_operator` out and names the provider in `iss`, which claims the key for that provider's user.

## Cost

None.

## Test

`a_newcomer_whose_row_an_operators_token_has_made_needs_the_word_that_there_is_one_issuer` in `crates/zonedb/tests/cluster/identities.rs` shows the refusal without the step, and the sign-in with it. No code changed, so that test passes on the earlier code too. The finder's script holds in a copy that takes the corrected step.
