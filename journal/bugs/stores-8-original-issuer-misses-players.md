# stores-8: A flag for the issuer of old keys gives away a player who has no row under its own key

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) upgraded a world whose heroes have generated keys, and gave `--jwt-original-issuer`. The second issuer's user 7 still spent the gold of account 7's hero.

## Cause

It is that of [stores-7](stores-7-original-issuer-was-a-guess.md).

## Fix

The flag is gone. A list of subjects protects a key whether or not it has rows. Without one, this is what is left of [apps-3](apps-3-issuers-share-a-character.md).

## Test

That of stores-7.

## Cost

That of stores-7.
