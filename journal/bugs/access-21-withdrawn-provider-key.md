# access-21: A key that an OIDC provider withdrew ended no connection

**Status:** fixed

## How it showed

After the gateway had dropped the key, a connection that had signed in with it still made calls that require a role.

## Cause

The keys of a provider's set had no ids, so the search for connections with removed keys never found them.

## Fix

Each such key has an id that is derived from its material. After each fetch, every thread closes the connections whose key is no longer listed.

## Test

`keys::a_key_that_the_provider_withdraws_ends_its_connections_and_no_others`.

## Cost

None.
