# calls-2550: A call over HTTP with a slow first step was closed before its 504

**Status:** fixed

## How it showed

An independent tester paused the nodes for 7 s during a call whose exchange then never ended. The socket closed at 35 s with no response, in three runs of three.

## Cause

The fix of calls-2442 allowed for an exchange's 30 s, but not for the 10 s that the call may take before it.

## Fix

A request has 45 s.

## Test

`a_request_outlasts_the_wait_for_an_exchange` now takes 41 s on a paused clock, which is more than the old limit.

## Cost

A slow request can hold one of the 256 places for 10 s longer.

## Review

An independent tester reran the script, which held.
