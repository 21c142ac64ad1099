# x-token-positions: A client can alter its token's positions

**Status:** fixed

## How it showed

A review of the release (by a model) found that S7 had been weakened. A client could move its token's positions by about a second, and so skip or repeat changes, or look into the next zone from where its player no longer stood.

## Cause

To save bytes, only some streams had a MAC of their frontier in each frame ([a seal once a second](../rare-seals.md)).

## Fix

Every frame has that MAC, which clients already accept. An untagged token of release 0.3 is still believed as far as its seal allows, until the signing secret changes or its positions expire.

## Test

`a_frontier_that_the_seal_cannot_have_led_to_gets_a_reset` in `crates/gateway/tests/gateway/seals.rs`.

## Cost

Nine bytes a frame, which is about 1 kbit/s at 14 frames a second.
