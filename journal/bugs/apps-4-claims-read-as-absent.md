# apps-4: A game may list the claims `aud`, `exp` and `nbf`, and then reads them as absent

**Status:** fixed

## How it showed

An independent tester of the clients (a model) wrote an `onAdmit` that refused the audience `demo`, and it let that audience in.

## Cause

The game was given only `sub` and the claims that the gateway does not parse for itself.

## Fix

It is given all of them.

## Test

`the_game_is_given_every_claim` in `crates/server/src/gateway/sign_in/mod.rs`.

## Cost

The three count towards the 16 KiB of a JWT's claims.
