# access-1961: A JWT that a provider's new key had signed could be refused for good

**Status:** fixed

## How it showed

An independent tester suspected it from the code, and a run on real processes confirmed it. An OIDC provider added a key just after a gateway had fetched its key set.
For 5 s, a valid JWT with that key got `Unauthorized`, at which a client stops. After that it got `Unavailable`, and then was welcomed.

## Cause

The gateway took a key set that was under 5 s old as proof that the provider does not list a key, even if it had fetched that set before any token named the key.

## Fix

The gateway notes how many fetches had begun when a token first named an unknown key. Only a fetch that began later, and is under 5 s old, leads to `Unauthorized`. Until then the client gets `Unavailable`, and tries again.
It keeps the hashes of at most 4,096 such names, and forgets them all beyond that, which only makes their clients try again. The provider is still asked at most once in 5 s.

A provider may also sign with a key before its list has it, as when a cache serves the list. So a token whose `kid` this gateway has never seen listed gets `Unavailable` until its `iat` is ten minutes old.
Some bound is needed, since nothing else tells such a key from another provider's, or from one that was withdrawn before the gateway started.

## Test

`a_key_is_refused_for_good_only_by_a_fetch_that_began_after_it_was_first_named`, in `crates/server/src/gateway/sign_in/key_set.rs`. With the new condition taken out, it fails at its first assertion.
`a_fresh_token_is_not_refused_for_good_for_a_key_that_has_never_been_listed` is in `provider_tests.rs` beside it.

## Cost

A token whose key the provider does not list can get `Unavailable` for 5 s longer before it gets `Unauthorized`, or for ten minutes if it is new. It gets only `Unavailable` while somebody floods the gateway with tokens that name other unknown keys.

## Review

An independent tester added a key just after a fetch, during a slow fetch and while the provider was down, on real processes. Each token was refused for good before the fix, and is now welcomed at a later try. Fetches stayed 5 s apart.
