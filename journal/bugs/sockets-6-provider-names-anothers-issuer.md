# sockets-6: One provider signs for another's users by naming that issuer in its document

**Status:** fixed

**Class:** security hole

## How it showed

An independent tester of the clients and the front door (a model) had a second provider rename itself in its discovery document. Its token then got the first provider's player.

## Cause

The document's `issuer` was believed without any check. By reading, one key set could also sign for each issuer in a `jwt-issuer` that it shared with the gateway's own keys, and the public key for the key set's.

## Fix

`sign_in/issuers.rs` decides for every key which issuers it speaks for. Beside any other signer, a document is believed only as far as its address bears it out ([the design](../whose-key.md)).

## Cost

A provider whose document is on another host than its issuer needs a table with an `issuer`, once it has a rival. The refusal says so.

## Test

`each_key_speaks_only_for_its_own_issuers` and `only_its_address_bears_a_provider_out` in `crates/server`. The finder's script holds. The first test was seen to fail without the check of the address.
