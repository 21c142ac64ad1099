# latch-5: A moved world forgets `sole-issuer`, and locks out its players who had not signed in yet

**Status:** fixed

**Class:** other broken promise

## How it showed

An independent tester of sign-in (a model) found it on real processes. After an export and a load, a loaded player who had not signed in got `Forbidden`, and neither command had warned.

## Cause

An export left out the registry's entry for that word.

## Fix

`claims.ndjson` has a line for the word. A load with `--accounts keep` repeats it in a world that is moving. A world in play may have other issuers' players, whose keys the word would open, so there the load only says that the word is missing.

## Cost

Only this release loads an export that has the line.

## Test

`the_word_that_there_is_one_issuer_moves_with_its_world` in `crates/zonedb/tests/cluster/identities.rs`. The test was seen to fail without the fix. The finder's script loads into a world in play, so it gets the message and still fails. A copy that publishes with `--for-load`, as a move does, holds.
