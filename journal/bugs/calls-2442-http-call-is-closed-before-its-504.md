# calls-2442: A call over HTTP whose exchange took 30 s was closed without its 504

**Status:** fixed

## How it showed

An independent tester suspected it from reading. With real processes, a call over HTTP began an exchange that never ends. After 30.1 s the socket closed with no response.
The guide promises the status 504. A service that follows it sends the call again in both cases, so nothing ran twice.

## Cause

A gateway waits 30 s for an exchange. An HTTP request also had 30 s, which began earlier.

## Fix

An HTTP request has 45 s. The first fix gave it 35 s, which was [too little](calls-2550-http-call-with-a-slow-first-step.md). One whose body takes over about 4 s to arrive can still be closed first.

## Test

`a_request_outlasts_the_wait_for_an_exchange` in `crates/server/src/sockets/opening.rs`, on a simulated clock. The case with real processes now gets its 504.

## Cost

A slow HTTP client can hold one of the 256 places for 5 s longer.

## Review

An independent tester found calls-2550.
