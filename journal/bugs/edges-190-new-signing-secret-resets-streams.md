# edges-190: Streams are reset when they move between gateways that were started with different signing secrets first

**Status:** fixed

## How it showed

A new signing secret was listed first, and one gateway was restarted. Streams that were at most 0.1 s behind were then reset when they moved or resumed, although both gateways listed both secrets (S4, S6). Clients are told of the reset, and get a snapshot.

## Cause

A gateway sealed and opened resume tokens only with the secret that was first when it started.

## Fix

A gateway seals with the secret that is first in its file now, and opens a token with any that is listed. A plan keeps its definition, so that its fingerprint can be made with any of them.

## Test

`a_token_is_good_while_its_secret_is_listed_and_the_first_secret_seals` in `crates/gateway/tests/gateway/seals.rs`.

## Cost

A leaked signing secret can forge tokens until it is moved to `leaked-signing-secret` ([edges-541](edges-541-leaked-secret-forges-tokens.md)). A gateway holds a token's followed rows and aiming columns against the logs, so a forged one cannot aim a view elsewhere, but gateways have not been tested against every malformed one.
Each subscription takes about 100 bytes more, and more if it names many keys. After a change of the first secret, sealing hashes those bytes for each frame until the gateway is restarted.

## Review

An independent review found that guests could no longer be kept after a leak without also accepting forged tokens (edges-541, fixed).
