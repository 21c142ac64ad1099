# access-27: A server without a secret had TLS ticket keys that anyone could compute

**Status:** fixed

## How it showed

It was found by reading. Recorded TLS 1.2 sessions of such a server could have been read.

## Cause

`Tickets::new` draws a random key for an empty secret, but both callers passed a key that was derived from the empty secret.

## Fix

`access::ticket_secret` derives a key only from a secret of 16 characters or more.

## Test

`no_ticket_key_is_derived_from_a_secret_that_anybody_knows`.

## Cost

Servers without a secret no longer resume each other's TLS sessions.
