# latch-3: The upgrade step for a backend locks out all of the provider's players

**Status:** fixed

**Class:** other broken promise

## How it showed

An independent tester of sign-in (a model) found it on real processes. A gateway had one provider and a `jwt-secret`, and `jwt-own-issuer` was set to that provider's issuer. It was ready, and refused all of the provider's tokens. The provider was a bare key set, or a discovery document on its issuer's host but not at its address.

## Cause

`jwt-own-issuer` makes the gateway's own keys a rival of the provider. Beside a rival no bare key set was believed, and a document only at the issuer's own address.

## Fix

A bare key set under an issuer's `/.well-known/` is believed for that issuer, as a document is.
A provider at any other address cannot be told from one that poses as the operator's issuer ([sockets-6](sockets-6-provider-names-anothers-issuer.md)), so it is still refused. The guide and the upgrade step now say to give it a table with its `issuer`.
A gateway that lacks that table, takes no guests and has no other provider fails `/ready` with that advice, so a rolling upgrade stops at it. Once it has been able to serve a provider's users it stays ready, or a provider could take all gateways out of service by changing its document.

## Cost

None.

## Test

`a_provider_whose_issuer_is_also_the_gateways_own_signs_for_that_issuer_alone` in `sign_in/issuer_tests.rs`. The test was seen to fail without the fix. The finder's script holds for the bare key set. For the document it holds only in a copy that takes the corrected step.
`a_gateway_is_ready_only_if_it_lets_its_providers_users_in`, beside it, replaces a test that showed what was left.
