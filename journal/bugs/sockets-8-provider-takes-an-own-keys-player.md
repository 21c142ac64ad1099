# sockets-8: A provider's user takes the character of a player of the studio's own key

**Status:** partly fixed

**Class:** lost data

## How it showed

An independent tester of the clients and the front door (a model) signed the player 1001 in by `jwt-public-key`, and then added a provider. That provider's user 1001 got the character, and the owner was refused.

## Cause

A token of an own key had no issuer without `jwt-issuer`, and so claimed nothing. An unclaimed key went to the first issuer's user, whatever rows it had.

## Fix

An unclaimed key with a player's row goes to no provider's user until the operator says whose it is. Own keys' tokens claim their keys for an issuer without a name, which `jwt-own-issuer` can name later ([the design](../whose-key.md)).

One case is left, since nothing in the world shows it: a player who has claimed nothing, in a game that keeps no row under the caller's key. That needs the operator's list, as the guide says.

## Cost

A world whose provider's players have rows and have never signed in needs `sole-issuer`, a list of subjects or `jwt-own-issuer`. A backend that signs for a provider's players needs `zonedb_operator` or that setting. Each refusal says so. An own key's first sign-in now waits for its key's home, as a provider's does, unless it is a secret beside guests.

## Test

`each_key_speaks_only_for_its_own_issuers` in `sign_in/issuer_tests.rs`, `the_players_of_a_gateways_own_key_stay_its_own_when_issuers_are_added` in `identities.rs`, and one test each of the shard's registry and of the gateway's claims. The finder's script holds: the stranger is refused, and so is the owner, who is told the setting. A copy that adds `--jwt-own-issuer` gives the owner its gold. These tests were not run without the fix.
`a_key_that_only_a_column_names_goes_to_no_new_account` in the shard's `registry.rs` is expected to fail. A game may keep a player's key in any column of any zone, even as text, so no search could settle it.
