# latch-2: Players who have signed in under their issuer are refused as another issuer's

**Status:** fixed

**Class:** other broken promise

## How it showed

An independent tester of sign-in (a model) found it on real processes. A world with Supabase's legacy secret added the key set. A player got in by a legacy token under the new settings, but got `Forbidden` with the same `iss` and `sub` from the key set. `load --subjects --issuer` failed, and `sole-issuer` changed nothing. A second `jwt-issuer` did the same.

## Cause

That of [latch-1](latch-1-second-issuer-takes-an-inherited-key.md): the key stayed without a name, and a provider's account, or one of several issuers', may not inherit.

## Fix

Any account gets a key whose recorded heir it is. `load --subjects --issuer` makes the listed accounts heirs, so a world whose own keys signed for two issuers can part them. Exports carry heirs, and `--accounts` treats them as accounts.
A player who has claimed its key without a name, and has never signed in under one, still needs that list or `jwt-own-issuer`. `sole-issuer` does not do, since worlds with a backend of their own are told to run it, and a provider's user would then get the backend's keys. The guide and the refusal say so.

## Cost

That of latch-1.

## Test

`an_heir_keeps_its_key_among_several_issuers_and_in_an_export` in `crates/zonedb/tests/cluster/identities.rs`. The test was seen to fail without the fix. The finder's script holds, also with a second issuer.
