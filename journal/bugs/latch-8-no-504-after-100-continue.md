# latch-8: A trusted proxy's request with `Expect: 100-continue` is given up without a 504

**Status:** fixed

**Class:** other broken promise

## How it showed

An independent tester of sign-in (a model) found it on real processes. All of 44 such requests got `100 Continue` and then a closed socket. It is what was left of [sockets-5](sockets-5-one-address-takes-edges-out-of-nginx.md).

## Cause

The interim response counted as the beginning of a response, after which no 504 is written.

## Fix

Only a final response counts.

## Cost

None.

## Test

`a_trusted_proxy_gets_a_final_status_after_an_interim_one` in `sockets/opening.rs`. The test was seen to fail without the fix, and the finder's script holds.
