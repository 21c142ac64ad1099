# sockets-5: One address over its limit takes every edge out of nginx

**Status:** fixed

**Class:** security hole

## How it showed

An independent tester of the clients and the front door (a model) sent about 2,000 requests from one address through nginx. Other addresses then got 502 for 10 s.

## Cause

An edge closed a trusted proxy's connection without a response when the forwarded address was over a limit. nginx counts that as the edge's failure.

## Fix

Once a trusted proxy's request has been read, it is answered: with 429 for an address's limit, and with 504 if it is given up in progress, since a call may have run by then. A refusal is written before it can lose its place among the handshakes.

## Cost

Each such refusal costs one small write.

## Test

`a_trusted_proxy_is_answered_when_its_client_meets_a_limit` in `sockets/opening.rs`. The finder's script holds. The test was seen to fail without the fix.
