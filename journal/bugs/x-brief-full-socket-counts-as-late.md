# x-brief-full-socket: A socket that was full between two checks counted against the gateway

**Status:** fixed

## How it showed

A developer (a model) ran `zonedb-sim --seed 41200096 --focus shedding` on `7a9b2cd2`. A stream was reset sooner than S6 allows, since part of its wait had been for its own socket.

## Cause

The check for lateness only looked at whether the socket was full at that moment.

## Fix

A stream counts as catching up from the moment that its edge reports a full socket. What it has already lost is not forgiven, so a socket that is often full for an instant cannot put off a cut for ever.

## Test

`a_stream_has_time_to_catch_up_after_its_socket_was_briefly_full` in `crates/gateway/tests/gateway/crowds/overload.rs`.

## Cost

Such a stream may lose 30 s before it is cut, as the manual already said.
