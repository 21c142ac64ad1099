# proof-6: A JSON `ping` with an unknown member was accepted

**Status:** fixed

## How it showed

An independent tester of the core (a model) sent one to real processes, and got no error (PR6).

## Cause

The message was a unit variant, for which serde ignores `deny_unknown_fields`.

## Fix

It is a struct variant without fields. No other JSON message of a client is a unit variant.

## Test

`a_ping_with_an_unknown_member_is_an_error` in `crates/protocol/src/json/incoming.rs`.

## Cost

A client that adds a member to its pings, against the protocol, is now sent away with `protocol`.
