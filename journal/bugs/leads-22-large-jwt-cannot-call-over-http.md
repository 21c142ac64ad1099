# leads-22: A large JWT cannot make a call over HTTP

**Status:** fixed

## How it showed

An independent tester (a model) signed in on a WebSocket with 13 kB of claims, which is within the limit of 16 KiB. A call over HTTP with the same JWT got 431.

## Cause

A request's head was limited to 16 KiB too, which no document said, and claims take a third more in base64.

## Fix

A head may take 32 KiB, and the limits say so.

## Test

`a_head_has_room_for_a_jwt_with_the_most_claims` in `crates/server/src/sockets/request.rs`.

## Cost

An unfinished handshake can hold 32 KiB for its 5 s, in place of 16.
