# edges-190: Streams are reset when they move between gateways that were started with different signing secrets first

**Status:** open

## How it showed

A new signing secret was listed first, and one gateway was restarted. Streams that were at most 0.1 s behind were then reset when they moved or resumed, although both gateways listed both secrets (S4, S6). Clients are told of the reset, and get a snapshot.

## Cause

A gateway seals and opens resume tokens only with the secret that was first when it started.

## Fix

None has been tried. A gateway could open tokens with every listed secret, and would then also need the fingerprints of their queries under that secret.
That has a price. A leaked secret stays listed for months for the guests' sake, and could forge tokens for as long, where a restart now ends that.

## Test

`known-bugs/extra/signing_secret_resets_streams.py`, which is expected to fail.

## Cost

None.
