# latch-1: A second issuer's user gets the character of a player who has signed in under the first

**Status:** fixed

**Class:** security hole

## How it showed

An independent tester of sign-in (a model) found it on real processes. A studio signed its player 1001 in without `jwt-issuer`, and later under its name. A gateway with a store's key and issuer then gave that character to the store's 1001. The fix of [sockets-8](sockets-8-provider-takes-an-own-keys-player.md) had brought this in, and no release has it.

## Cause

A named issuer's account was let in on a claim without a name, and nothing recorded that. So every sole `jwt-issuer` and every `jwt-own-issuer` inherited the same key.

## Fix

The key's home records the claim's heir in a second entry. The first account that may inherit takes it with a plain `Claim`, which is one step and which a writer of 0.5 serves too. The heir then repeats the former claim, which ends any reservation. The claim itself never changes, so gateways that do not have the name yet still let the player in.
A player who has not come back since its issuer got a name still goes to the first issuer that may inherit. The guide says so.

## Cost

An heir's sign-in takes three requests to its key's home instead of one, once for each gateway. The home keeps one more entry. An export has `heir` in such a claim, which only this release loads, and an export by 0.5 leaves it out.

## Test

`a_key_that_was_claimed_without_an_issuer_passes_to_one_issuer_only` in `crates/zonedb/tests/cluster/identities.rs`. The test was seen to fail without the fix, and the finder's script holds.
