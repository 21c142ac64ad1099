# keys-2: During a failover, another issuer's user gets into a claimed character

**Status:** fixed

## How it showed

An independent tester of the fixes to access and backups (a model) gave each of two gateways one issuer, in a world that had been loaded from an export. While a node was frozen for a second, 6 of 12 strangers got in and spent the owners' gold.

## Cause

A gateway with one issuer let an account in after 0.5 s without an answer, unless a copy named another. But other gateways may have other issuers, and a loaded or restored world has no copies.

## Fix

That guess is gone. An account waits for its claim or a copy of it, as a hashed subject does. Having loads write copies would have left restored worlds open, and those whose copies are stopped too.

## Test

`an_account_without_a_copy_of_its_claim_waits_for_its_home` in `crates/gateway/tests/gateway/key_claims.rs`. It replaces a test that demanded the guess. The test of apps-3 that was expected to fail there now passes.

## Cost

A number with an issuer gets `Unavailable` while its key's home is stopped, if this is its first sign-in, or its first since an upgrade from release 0.3, a load or a restore. In release 0.3 it needed no zone.
