# x-sign-in: A first sign-in needs its key's home zone

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. The first sign-in of a guest or a hashed subject needs its key's home zone. This came from making keys unique (d6d03e11).

The promises concerned: L3, L4.

## What is left to try

The price of A5.

## Test

`a_first_sign_in_succeeds_while_its_keys_home_is_stopped` in the gateway's `key_claims` is expected to fail. The check of L4 was changed (332e753b).
